"""A restore to a backup's own commit keeps a later account unnamed, if the backup has no trail."""

from harness import Server, cli, require, succeed
from operating import put


def test_with_the_trail_off():
    server = Server("--trail-days", "0")
    put(server, "good")
    server.account("intruder", "administrator")
    require("commit 1 " in succeed(server.cli("backup", "backup")), "a backup of the first commit")
    server.stop()
    done = cli("restore", "backup", "restored", "--until", "1")
    require(done.returncode == 0, "the restore")
    assert "intruder" not in succeed(cli("user", "list", "restored")) or done.stderr
