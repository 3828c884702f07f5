"""The order of histories does not rest on the clocks of the machines that restored them."""

from machines import Cluster

from harness import Fault, cli, succeed
from operating import archived


def test_an_earlier_restore_had_a_fast_clock():
    (original := archived()).stop()
    cluster = Cluster()
    first = cluster.machines[0]
    next_year = Fault("wrong-date", 365).begin().launcher
    succeed(cli("restore", "backup", first.folder, launcher=next_year))
    put_back = first.snapshot()
    first.empty()
    succeed(cli("restore", "backup", first.folder))
    cluster.form().put("part", "confirmed")
    cluster.url = original.url.split("@")[0] + "@" + cluster.url.split("@")[1]  # Both accept it.
    for machine in cluster.machines:
        machine.kill()
    put_back()
    first.serve_alone()
    assert cluster.cli("get", "part", timeout=10).stdout != "old", "the cluster's URL reads it"
