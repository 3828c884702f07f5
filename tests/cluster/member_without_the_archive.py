"""A restore does not pass for whole after a member that never had the archive has served."""

from pathlib import Path

from machines import Cluster

from harness import succeed, without_anchors
from operating import expect_whole_or_warned


def test_after_a_switchover():
    without_anchors()
    cluster = Cluster()
    joiner = cluster.machines[1]
    for machine in cluster.others(joiner):
        machine.flags = ["--archive", Path("archive").resolve()]
    cluster.grow(cluster.begin())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.switch_over("--to", joiner.name)
    cluster.put("part", "confirmed")
    for machine in cluster.machines:
        machine.kill()
    expect_whole_or_warned("confirmed")
