"""Health needs no file from before a backup whose server was restarted during its last step."""

import subprocess
from pathlib import Path

from harness import BIN, HANG_TIME, Fault, Server, cli, expect_good_end, require, succeed, within


def backup_paused_at_its_manifest(server, *options):
    fault = Fault("pause", "manifest.new").begin()
    command = [*fault.launcher, BIN / "strake", "backup", "newest", "--url", server.url, *options]
    backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    require(within(HANG_TIME, Path("newest/manifest.new").exists), "the manifest")
    return backup, fault


def test_restart_during_the_manifest():
    server = Server("--archive", Path("archive").resolve())
    succeed(server.cli("backup", "older"))
    succeed(server.cli("put", "name", input="value"))
    earlier = set(Path("archive").glob("*/*.log"))
    backup, fault = backup_paused_at_its_manifest(server)
    require(within(HANG_TIME, lambda: set(Path("archive").glob("*/*.log")) > earlier), "a new file")
    server.stop()
    server.start()
    fault.end()
    expect_good_end(backup)
    for file in earlier:
        file.unlink()
    assert not within(5, lambda: "has a gap" in server.health()), server.health()


def test_first_backup_counts():
    server = Server("--archive", Path("archive").resolve())
    backup, fault = backup_paused_at_its_manifest(server)
    server.kill()
    fault.end()
    require(within(HANG_TIME, Path("newest/manifest").exists), "the backup to be whole")
    server.start()
    assert "not told" not in expect_good_end(backup)
    assert within(10, lambda: server.health() == "ok"), server.health()


def test_server_that_stays_down():
    server = Server("--archive", Path("archive").resolve())
    backup, fault = backup_paused_at_its_manifest(server, "--timeout", "5")
    server.kill()
    fault.end()
    assert "the server was not told" in expect_good_end(backup)
    succeed(cli("verify", "newest"))
