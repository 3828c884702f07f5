"""NG1: across a restore, a lost claim remembers that its large object was changed back."""

import contextlib

import strake
from harness import HANG_TIME, Server, cli, make_objects, read, succeed, write
from operating import serve_instead

FIRST, SECOND = b"12 mm".ljust(3000), b"14 mm".ljust(3000)


def test_draft_of_what_was_undone():
    server = Server()
    ana, ben = server.connect(timeout=HANG_TIME), server.connect(timeout=HANG_TIME)
    [mesh] = make_objects(ben, data=FIRST)
    with ana.claim(mesh):
        read(ana, mesh)
        server.stop()
        server.start()
        write(ben, mesh, SECOND)
        draft = read(ana, mesh) + b", painted"
        write(ben, mesh, FIRST)
        succeed(server.cli("backup", "backup"))
        succeed(cli("restore", "backup", "restored"))
        serve_instead(server, "restored")
        with contextlib.suppress(strake.ClaimLost):
            write(ana, mesh, draft)
    assert read(ben, mesh) == FIRST, "the old draft has replaced Ben's undo"
