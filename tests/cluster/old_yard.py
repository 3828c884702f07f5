"""bench/scripts/old_yard, at the smallest size. It judges the counts, and not the times."""

import os
import subprocess
import sys
from pathlib import Path

from machines import runtime_directory, take_own_network

from harness import skip_without

SCRIPT = Path(__file__).resolve().parents[2] / "bench/scripts/old_yard"
SMALL = "--size 0.0005 --accounts 6 --rights 10 --scans 4 --watches 8 --trail-mib 16"


def test_every_step():
    os.environ["RUNTIME_DIRECTORY"] = str(runtime_directory())
    skip_without(take_own_network(), "a network of its own, for the usual ports")
    command = [sys.executable, SCRIPT, *SMALL.split(), "--memory", "256MiB", "--counts-only"]
    command += ["--build", Path(os.environ["STRAKE_BIN"]).parent, "--data", "."]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    assert done.returncode == 0, done.stdout
    for expected in "scans: 4 served", "watches: 8 served", "and 6 check-outs", "\naudit: ":
        assert expected in done.stdout, done.stdout
