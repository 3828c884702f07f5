"""A backup gets the archive past a newest file that is immutable."""

from pathlib import Path

from harness import attempt, real_disk, require, succeed, within
from operating import NOT_REQUIRED, archived, put


def test_after_a_kill():
    disk = real_disk("mkfs.ext4", "-q")
    Path("archive").symlink_to(disk)
    server = archived(NOT_REQUIRED)
    put(server, "archived")
    server.kill()
    require(attempt("chattr", "+i", max(disk.glob("*/*.log"))).returncode == 0, "an immutable file")
    server.start()
    put(server, "confirmed")
    succeed(server.cli("backup", "second"))
    assert within(15, lambda: server.health() == "ok"), server.health()
