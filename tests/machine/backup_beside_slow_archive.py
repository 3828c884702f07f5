"""A backup needs nothing that was archived before it, even if the archive is slow as it starts."""

import os
from pathlib import Path

from harness import (
    HANG_TIME,
    MIB,
    Fault,
    Server,
    cli,
    make_objects,
    repeat,
    require,
    succeed,
    within,
    write,
)
from operating import NOT_REQUIRED


def test_archive_is_slow_as_the_backup_starts():
    archive = Path("archive").resolve()
    slow = Fault("slow-force", archive)
    server = Server("--archive", archive, NOT_REQUIRED, launcher=slow.launcher)
    db = server.connect()

    def wait_for_archive():
        last = server.status()["commit"]
        caught_up = within(HANG_TIME, lambda: server.status()["archive"]["commit"] > last)
        require(caught_up, "the archive to catch up")

    [part] = make_objects(db, data=b"soon rotten")
    repeat(lambda: write(db, part, os.urandom(16)), pause=0.1)
    wait_for_archive()
    [newest] = archive.glob("*/*.log")
    with newest.open("r+b") as file:
        file.seek(file.read().index(b"soon rotten"))
        file.write(b"n")

    slow.begin()
    for _ in range(12):  # More than the archive takes at once.
        write(db, part, os.urandom(MIB))
    require(within(HANG_TIME, lambda: newest.stat().st_size > 3 * MIB), "the archive to be at work")
    succeed(server.cli("backup", "backup"))
    slow.end()
    wait_for_archive()
    within(5, lambda: server.health() == "ok")
    health = server.health()
    server.kill()
    restore = cli("restore", "backup", "restored", "--archive", archive)
    assert restore.returncode == 0, f"health was {health}, but: {restore.stderr}"
