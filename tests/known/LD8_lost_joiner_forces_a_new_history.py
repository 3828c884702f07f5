"""A first member keeps its history for as long as nobody else has been in sync."""

import time

from machines import Cluster

from harness import require, within


def test_just_after_its_copy():
    cluster = Cluster()
    first, joiner = cluster.begin(), cluster.machines[1]
    cluster.put("part", "confirmed")
    joiner.enter("join", url=cluster.url)
    joiner.start()
    while "recovered to commit" not in joiner.log():  # It is in sync some 30 ms later.
        time.sleep(0.001)
    time.sleep(0.005)
    joiner.kill()
    require(joiner.name not in cluster.status()["in_sync"], "it to be lost before it is in sync")
    first.stop()
    first.start()
    within(10, lambda: cluster.cli("cluster", "vouch", timeout=4).returncode == 0)
    assert not cluster.refuses_to_serve(), cluster.status()["problems"]
