"""A cluster serves again after release 0.3.0 has been started on its upgraded folders."""

import os
import time
from pathlib import Path

import machines
from machines import Cluster

from harness import BIN, skip_without


def test_on_all_three():
    skip_without("STRAKE_030" in os.environ, "release 0.3.0, with its prefix in STRAKE_030")
    cluster = Cluster().form()
    cluster.put("part", "saved")
    for programs in (Path(os.environ["STRAKE_030"], "bin"), BIN):
        machines.BIN = programs
        for machine in cluster.machines:
            machine.kill()
        for machine in cluster.machines:
            machine.start()
        time.sleep(2)
    assert cluster.cli("get", "part", timeout=15).stdout == "saved", cluster.status()["problems"]
