"""`adopt --current` refuses an old `log` and `state` beside the current `pages`."""

import shutil

from harness import Server, attempt, cli, mount, succeed
from operating import put, starts_on

PARTS = ("log", "state")


def test_beneath_a_missed_mount():
    server = Server()
    put(server, "old")
    server.stop()
    for part in PARTS:  # They move to a disk of their own.
        shutil.copytree(server.folder / part, part)
        mount(server.folder / part, "--bind", part)
    succeed(cli("adopt", server.folder, "--current"))
    server.start()
    put(server, "confirmed")
    server.stop()
    succeed(attempt("umount", *(server.folder / part for part in PARTS)))
    cli("adopt", server.folder, "--current")
    if starts_on(server, server.folder):
        assert (found := succeed(server.cli("get", "part"))) == "confirmed", f"it served {found!r}"
