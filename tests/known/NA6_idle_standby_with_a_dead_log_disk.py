"""`can_lose_one` is false if a standby's `log` disk hangs, even while nobody commits."""

import time

from machines import Cluster

from harness import Fault, require, within


def test_and_then_the_primary_dies(trigger=True):
    cluster = Cluster()
    primary, standby, _ = cluster.machines
    disk = Fault("stall", f"{standby.folder}/log")
    standby.launcher = disk.launcher
    require(cluster.form().primary() is primary, "the first member to lead")
    time.sleep(4)
    if trigger:
        disk.begin()
    if within(15, lambda: time.sleep(0.5) or cluster.status().get("can_lose_one") is False):
        return
    primary.kill()
    done = cluster.cli("put", "part", input="steel", timeout=20)
    assert done.returncode == 0, cluster.status()["problems"]
