"""An id is never reused, even after restores that are given no archive."""

from harness import Fault, Server, cli, make_objects, succeed
from operating import put, serve_instead


def test_two_restores_draw_alike():
    server, unlucky = Server(), Fault("same-luck").begin().launcher
    put(server, "old")
    succeed(server.cli("backup", "backup"))
    server.launcher, ids = unlucky, []
    for name in ("first", "second"):
        succeed(cli("restore", "backup", name, launcher=unlucky))
        serve_instead(server, name)
        with server.connect() as db:
            ids += make_objects(db)
    assert ids[0] != ids[1], "the old id names a new object"
