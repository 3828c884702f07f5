"""A restore still warns of a revocation that its archive lacks, after a start named another."""

from harness import cli, require, succeed
from operating import archived, put, serve_instead, set_archive, unrecognised


def test_with_until():
    server = archived()
    server.account("leaver", "administrator")
    put(server, "good")
    good = server.status()["commit"]
    server.stop()
    with unrecognised(server):
        server.start()
        succeed(cli("user", "revoke", server.folder, "leaver"))
        server.stop()

    def warns(folder):
        done = cli("restore", "backup", folder, "--archive", "archive", "--until", good)
        return "revoked accounts" in done.stderr

    require(warns("first"), "the warning")
    flags = set_archive(server.folder, "another")
    serve_instead(server, server.folder, *flags)
    server.stop()
    assert warns("second"), "the revoked account is back, and the warning has gone"
