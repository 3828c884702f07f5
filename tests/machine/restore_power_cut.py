"""A restore that a power cut ended can be run again, into the same folder."""

import os
import shutil
import subprocess
from pathlib import Path

from harness import BIN, HANG_TIME, Server, cli, cut_power, real_disk, require, succeed, within


def test_power_cut_during_a_restore():
    succeed(Server().cli("backup", "backup"))
    Path("piped").mkdir()
    shutil.copy("backup/manifest", "piped")
    os.mkfifo("piped/pages-000000")  # The restore waits here, once it has made its store.
    target = real_disk("mkfs.ext4", "-q") / "db"
    restoring = subprocess.Popen([BIN / "strake", "restore", "piped", target])
    require(within(HANG_TIME, (target / "state/root").exists), "the restore to begin")
    restoring.kill()
    restoring.wait()

    cut_power(target.parent)
    again = cli("restore", "backup", target)
    assert again.returncode == 0, again.stderr
