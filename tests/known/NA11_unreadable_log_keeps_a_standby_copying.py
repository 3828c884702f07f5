"""A standby that restarts gets in sync again, although the primary cannot read its own log."""

import os
import time

from machines import Cluster, Counting

from harness import MIB, Fault, make_objects, require, within, write


def test_under_a_light_load(trigger=True):
    cluster = Cluster()
    first, _, standby = cluster.machines
    disk = Fault("bad-read", f"{first.folder}/log")
    first.launcher = disk.launcher
    require(cluster.form().primary() is first, "the first member to lead")
    Counting(cluster.url, clients=1)
    if trigger:
        disk.begin()
    standby.kill()
    db = cluster.connect()
    write(db, make_objects(db)[0], os.urandom(MIB))
    standby.start()
    back = within(30, lambda: time.sleep(0.5) or standby.name in cluster.status()["in_sync"])
    copies = standby.log().count("taking a copy") - 1
    assert back, f"after {copies} copies: {cluster.status()['problems']}"
