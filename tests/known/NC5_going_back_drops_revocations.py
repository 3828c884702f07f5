"""A restore keeps or names a revocation in a history that `adopt --current` has given up."""

from harness import cli, require, succeed
from operating import archived, replace_by_a_restore, restore, starts_on


def test_in_silence():
    server = archived()
    server.account("leaver", "read-write")
    earlier = replace_by_a_restore(server)
    succeed(cli("user", "revoke", server.folder, "leaver"))
    require(not starts_on(server, earlier), "the earlier folder to be refused")
    succeed(cli("adopt", earlier, "--current"))
    succeed(restored := restore("restored"))
    accounts = succeed(cli("user", "list", "restored"))
    assert "leaver" not in accounts or "leaver" in restored.stderr, "a revoked account is back"
