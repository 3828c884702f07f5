"""The newest restore may serve with its database's archive."""

import time
from pathlib import Path

from harness import cli, succeed
from operating import archived, put, replace_by_a_restore, restore, serve_instead, starts_on


def test_that_an_earlier_release_made():
    replace_by_a_restore(server := archived())
    succeed(restore("second"))
    Path("second/generation").write_text(f"{time.time_ns() // 10**6}\n")
    for file in (
        Path("second/lineage"),
        Path("second/descent"),
        Path("second/unserved"),
        *Path("archive").glob("*/generation"),
    ):
        file.unlink(missing_ok=True)  # As 0.3.0 would have left it.
    assert starts_on(server, "second", *server.flags), server.log()


def test_of_an_adopted_history():
    (server := archived()).stop()
    usual = server.flags
    succeed(cli("adopt", server.folder, "--new-history"))
    serve_instead(server, server.folder)
    succeed(server.cli("backup", "later"))
    succeed(cli("restore", "later", "newest"))
    serve_instead(server, "newest")
    put(server, "confirmed")
    assert starts_on(server, "newest", *usual), server.log()
