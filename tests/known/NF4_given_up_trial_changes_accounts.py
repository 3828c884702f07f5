"""What a trial revoked stays out of restores once `adopt --current` has given the trial up."""

from harness import cli, require, succeed
from operating import archived, replace_by_a_restore, restore, serve_instead, starts_on


def test_beside_a_restored_database():
    server = archived()
    server.account("ann", "administrator")
    replace_by_a_restore(server)
    succeed(restore("trial"))
    serve_instead(server, "trial", *server.flags)
    succeed(cli("user", "revoke", "trial", "ann"))
    require(not starts_on(server, "new", *server.flags), "the folder to be refused")
    succeed(cli("adopt", "new", "--current"))
    server.start()
    restored = restore("restored")
    succeed(restored)
    assert "ann" in succeed(cli("user", "list", "restored")).split(), restored.stderr
