"""A backup that is killed before it tells the server restores, but only the next one counts."""

import itertools
from pathlib import Path

from harness import HANG_TIME, Fault, cli, require, succeed, within
from operating import archived, part_in, put


def test_just_after_its_manifest():
    server = archived()
    put(server, "new")
    unneeded = set(Path("archive").glob("*/*.log"))
    for forces in itertools.count():
        killing = Fault("killed", forces).begin().launcher
        done = server.cli("backup", f"backup-{forces}", launcher=killing)
        require(done.returncode < 0, "the backup to be killed")
        if cli("verify", f"backup-{forces}").returncode == 0:
            break
    put(server, "newer")
    for file in unneeded:
        file.unlink()
    succeed(cli("restore", f"backup-{forces}", "restored", "--archive", "archive", "--trial"))
    assert part_in("restored") == "newer"
    succeed(server.cli("backup", "next"))
    assert within(HANG_TIME, lambda: server.health() == "ok"), server.health()
