"""A rehearsal that 0.3.0 let into the live archive changes nothing in the live history."""

from harness import Server, attempt, cli, succeed
from operating import archived, put, remove_tenures, restore, serve_instead, set_archive


def test_that_revoked_an_account_then():
    live, trial = archived(), Server()
    live.account("ann", "read-write")
    succeed(restore("spare"))
    serve_instead(trial, "spare", *set_archive("spare", "its-own"))
    succeed(cli("backup", "second", "--url", succeed(cli("url", "spare"))))
    succeed(cli("user", "revoke", "spare", "ann"))
    trial.stop()
    remove_tenures("its-own")
    succeed(attempt("cp", "-aT", "its-own", "archive"))  # As 0.3.0 would have left it.
    put(live, "confirmed")
    live.kill()
    remove_tenures()
    restore("restored")
    assert "ann" in succeed(cli("user", "list", "restored")), "the rehearsal's revocation is kept"
