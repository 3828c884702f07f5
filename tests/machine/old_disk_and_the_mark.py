"""An old disk is refused if its archive's mark shows a commit or a change that it lacks."""

from harness import attempt, cli, pass_for_snapshot, succeed, without_anchors
from operating import archived, put, restore, starts_on, unrecognised


def rolled_back(work):
    """Does the work without the archive. Says whether the disk from before then starts with it."""
    server = archived()
    usual = server.flags
    server.account("ann", "read-write")
    server.stop()
    succeed(attempt("cp", "-a", server.folder, "snapshot"))
    pass_for_snapshot("snapshot")
    with unrecognised(server):
        server.start()
        work(server)
        server.stop()
    started = starts_on(server, "snapshot", *usual)
    server.stop()
    return started


def test_of_a_commit():
    without_anchors()
    assert not rolled_back(lambda server: put(server, "confirmed")), "the old disk is served"


def test_of_a_revocation():
    without_anchors()
    rolled_back(lambda server: succeed(cli("user", "revoke", server.folder, "ann")))
    assert "revoked accounts" in restore("restored").stderr, "the old disk erased the warning"
