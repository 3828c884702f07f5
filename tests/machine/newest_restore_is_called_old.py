"""The newest restore may serve with its database's archive."""

from pathlib import Path

from harness import another_machine, cli, succeed
from operating import (
    archived,
    put,
    remove_tenures,
    replace_by_a_restore,
    restore_short,
    serve_instead,
    starts_on,
)


def test_that_an_earlier_release_made():
    """Its number cannot be told from a discarded folder's, so it needs an operator's word."""
    replace_by_a_restore(server := archived())
    restore_short("second")
    remove_tenures()
    Path("second/lineage").unlink()  # As 0.3.0 would have left it.
    Path("second/generation").write_text("2000\n")
    another_machine()
    assert not starts_on(server, "second", *server.flags)
    assert "strake adopt" in server.log(), server.log()
    succeed(cli("adopt", "second", "--current"))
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
