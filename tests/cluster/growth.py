"""Faults while a member joins."""

import os

from machines import Cluster

from harness import HANG_TIME, MIB, make_objects, require, small_disk, within


def test_a_joiner_whose_disk_was_too_small_is_taken_away():
    cluster = Cluster()
    first, joiner = cluster.begin(), cluster.machines[1]
    make_objects(cluster.connect(), 20, os.urandom(MIB))
    cluster.put("part", "confirmed")
    joiner.folder = small_disk("16m") / "db"
    joiner.enter("join", url=cluster.url)
    joiner.start()
    require(not within(3, lambda: joiner.name in cluster.status()["in_sync"]), "its copy to fail")
    joiner.kill()
    first.stop()
    first.start()

    def serves_once_vouched_for():
        cluster.cli("cluster", "vouch", timeout=4)
        return not cluster.refuses_to_serve()

    assert within(HANG_TIME, serves_once_vouched_for), cluster.status()["problems"]
