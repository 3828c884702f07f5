"""A running server mends, or reports, damage to the accounts in its archive."""

from pathlib import Path

from harness import cli, require, within
from operating import archived, flip


def test_while_it_runs():
    server = archived()
    server.account("joiner", "read-write")
    for file in Path("archive").glob("*/0*"):
        if (place := file.read_bytes().rfind(b"joiner")) >= 0:
            flip(file, place)

    def is_sound():
        return cli("verify", "archive").returncode == 0

    require(not is_sound(), "the archive to be damaged")
    assert within(15, lambda: server.health() != "ok" or is_sound()), "it is damaged, but healthy"
