"""The folder from before a restore is not served again, though the two share no archive."""

import contextlib

from harness import Server, cli, succeed
from operating import put, serve_instead


def test_with_no_archive():
    server = Server()
    earlier = server.folder
    put(server, "old")
    succeed(server.cli("backup", "backup"))
    succeed(cli("restore", "backup", "restored"))
    serve_instead(server, "restored")
    put(server, "confirmed")
    with contextlib.suppress(AssertionError):  # It may be refused.
        serve_instead(server, earlier)
    assert server.cli("get", "part", "--timeout", 10).stdout != "old"
