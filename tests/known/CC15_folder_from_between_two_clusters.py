"""Clients with a cluster's URL pass over a folder from before its `cluster init`."""

import importlib
import sys

from harness import HANG_TIME, SOURCE, cli, succeed


def test_an_earlier_cluster_was_dissolved():
    sys.path.append(str(SOURCE / "tests/cluster"))
    cluster = importlib.import_module("machines").Cluster().form()
    first = cluster.primary()
    cluster.put("part", "old")
    succeed(cli("cluster", "dissolve", first.folder))
    for machine in cluster.machines:
        machine.process.wait(HANG_TIME)
    for machine in cluster.others(first):
        machine.empty()
    put_back = first.snapshot()

    first.enter("init")
    first.start()
    cluster.grow(first).put("part", "acknowledged")
    first.kill()
    put_back()
    succeed(cli("adopt", first.folder, "--current"))  # As a volume's snapshot would look.
    first.flags = ["--listen", first.address]
    first.start()
    assert cluster.get("part") == "acknowledged", "a client read from the old folder"
