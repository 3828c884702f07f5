"""A backup that is whole counts, even if it was killed before it told the server."""

import itertools
from pathlib import Path

from harness import Fault, cli, require, succeed, within
from operating import archived, put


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
    succeed(cli("restore", f"backup-{forces}", "restored", "--archive", "archive"))
    assert not within(15, lambda: "has a gap" in server.health()), server.health()
