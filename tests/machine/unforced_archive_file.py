"""A backup does not take the archive past a file whose commits are forced only in the tail."""

import os
from pathlib import Path

from harness import HANG_TIME, Fault, Server, cli, require, succeed, within


def test_backup_while_forces_fail():
    server = Server("--archive", Path("archive").resolve())
    succeed(server.cli("backup", "first"))
    server.stop()
    newest = max(Path("archive").resolve().glob("*/*.log"))
    fault = Fault("no-room-to-force", newest)
    server.launcher = fault.launcher
    server.start()
    require(within(HANG_TIME, lambda: server.health() == "ok"), "a sound archive")
    forced = newest.stat().st_size
    fault.begin()
    succeed(server.cli("put", "name", input="value"))
    commit = server.status()["commit"]
    require(within(HANG_TIME, lambda: "is stuck" in server.health()), "the archive to be stuck")
    succeed(server.cli("backup", "second"))
    server.stop()
    os.truncate(newest, forced)  # As a power cut may leave it.
    restored = cli("restore", "first", "restored", "--archive", "archive")
    assert restored.stdout.startswith(f"Restored commit {commit} "), restored.stderr
