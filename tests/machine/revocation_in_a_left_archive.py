"""A restore still warns of a revocation that its archive lacks, after a start named another."""

from harness import cli, require, succeed, without_anchors
from operating import archived, put, serve_instead, set_archive, unrecognised


def test_with_until():
    without_anchors()
    server = archived()
    server.account("leaver", "administrator")
    put(server, "good")
    good = server.status()["commit"]
    server.stop()

    def warns(folder):
        done = cli("restore", "backup", folder, "--archive", "archive", "--until", good)
        return "revoked accounts" in done.stderr

    with unrecognised(server):
        server.start()
        succeed(cli("user", "revoke", server.folder, "leaver"))
        server.stop()
        require(warns("first"), "the warning")
        serve_instead(server, server.folder, *set_archive(server.folder, "another", code=23))
        server.stop()
    assert warns("second"), "the revoked account is back, and the warning has gone"
