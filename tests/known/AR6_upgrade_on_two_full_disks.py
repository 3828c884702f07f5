"""Files can be dropped after an upgrade, although `state` and `log` each stay on a full disk."""

import os
import subprocess

from harness import BIN, require


def test_on_the_simulated_disk():
    command = [BIN / "store_test", "--gtest_filter=Store/StoreRoom.*"]
    seed = {"STRAKE_ROOM_SEEDS": "7021-7022"}
    done = subprocess.run(
        command, env=os.environ | seed, capture_output=True, text=True, check=False
    )
    require("1 test from" in done.stdout, "the seed to run")
    assert done.returncode == 0, done.stdout[:1000]
