"""A cluster's archive carries on after a rename has failed."""

from pathlib import Path

from machines import Cluster

from harness import Fault, succeed, within


def test_as_a_backup_begins_a_file():
    cluster, fault = Cluster(), Fault("bad-rename", f"{2:020}.log")
    for machine in cluster.machines:
        machine.launcher = fault.launcher
    cluster.form("--archive", Path("archive").resolve()).put("part", "old")
    fault.begin()
    succeed(cluster.cli("backup", "backup"))
    cluster.await_problem("is stuck")
    fault.end()
    cluster.put("part", "confirmed")
    succeed(cluster.cli("backup", "second"))
    assert within(15, lambda: not cluster.status()["problems"]), cluster.status()["problems"]
