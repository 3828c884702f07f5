"""A restore does not pass for whole if a new primary found the archive's disk full."""

import time

from machines import Cluster

from harness import fill, mount, succeed
from operating import expect_whole_or_warned


def test_after_a_kill():
    disk = mount("archive", "-t", "tmpfs", "-o", "size=128m", "small")
    cluster = Cluster().form("--archive", disk)
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    fill(disk)
    cluster.primary().kill()
    cluster.put("part", "confirmed")
    cluster.await_problem("is stuck")
    time.sleep(3)
    for machine in cluster.machines:
        machine.kill()
    expect_whole_or_warned("confirmed")
