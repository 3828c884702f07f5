"""One damaged page stops neither every save nor every way to copy the rest."""

from pathlib import Path

from harness import Server, make_objects, replace_stored
from operating import stop_with_pages_stored


def damage(server, text):
    stop_with_pages_stored(server)
    replace_stored(server, text, text.upper())
    server.start()


def test_copies():
    server = Server()
    with server.connect() as db:
        make_objects(db, data=b"the keel")
        make_objects(db, data=b"the mast", file="rigging")
    damage(server, b"the keel")
    said = server.cli("backup", "backup").stderr
    assert Path("backup/manifest").exists() or "the mast" in server.cli("dump").stdout, said


def test_saves():
    server = Server()
    with server.connect() as db:
        db.check_out(make_objects(db), "new piping")
    damage(server, b"new piping")
    make_objects(server.connect(), file="too new to be checked out")
