"""`verify` refuses the folders that `serve` does."""

from harness import cli, require
from operating import archived, replace_by_a_restore, starts_on


def test_before_any_start():
    server = archived()
    earlier = replace_by_a_restore(server)
    verified = cli("verify", earlier)
    require(not starts_on(server, earlier, *server.flags), "the folder to be refused")
    assert verified.returncode != 0, verified.stdout
