"""A mirror is told to read again, though only its views met a restore that was given up."""

import shutil

import strake
from harness import Server, cli, make_objects, read, require, succeed, write


def test_only_a_view_met_it():
    server = Server()
    with server.connect() as db:
        [part] = make_objects(db, data=b"real")
        position = db.position()
    succeed(server.cli("backup", "backup"))
    server.stop()
    shutil.move(server.folder, "original")
    require(cli("restore", "backup", server.folder).returncode in (0, 23), "a restore")
    server.start()
    with server.connect() as db:
        write(db, part, b"given up")
        mirrored = read(db, part)
    server.stop()
    shutil.rmtree(server.folder)
    shutil.move("original", server.folder)
    succeed(cli("adopt", server.folder, "--current"))
    server.start()

    with server.connect() as db:
        try:
            db.commits(position)
        except (strake.TrailGap, strake.HistoryDiscarded):
            mirrored = read(db, part)
    assert mirrored == b"real"
