"""A cluster's clients do not take a trial restore for their database."""

from pathlib import Path

from machines import Cluster

from harness import cli, succeed


def test_while_every_member_restarts():
    cluster = Cluster().form()
    first = cluster.machines[0]
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.put("part", "confirmed")
    for machine in cluster.machines:
        machine.kill()
    first.folder = Path("spare").resolve()
    succeed(cli("restore", "backup", first.folder))
    first.serve_alone()
    assert cluster.cli("get", "part", timeout=10).stdout != "old", "the cluster's URL reads it"
