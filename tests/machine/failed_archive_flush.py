"""A plain restore succeeds if a failed flush has cost the archive no commit."""

from harness import Fault, background, require, within
from operating import archived, part_in, put, restore


def test_the_server_dies_as_a_backup_begins_a_file():
    errors = Fault("no-room-to-force", ".log")
    server = archived(launcher=errors.launcher)
    put(server, "confirmed")
    errors.begin()
    background(server.cli, "backup", "second")
    require(within(30, lambda: server.health() != "ok"), "the flush to fail")
    server.kill()
    assert (done := restore("restored")).returncode == 0, f"{done.returncode}: {done.stderr}"
    assert part_in("restored") == "confirmed"
