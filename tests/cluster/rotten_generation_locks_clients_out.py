"""Damage to the file `lineage` is reported, and the cluster's URL still works."""

from machines import Cluster

from harness import cli
from operating import flip


def test_after_dissolve():
    cluster = Cluster().form()
    cluster.put("part", "steel")
    survivor = cluster.dissolve()
    flip(survivor.folder / "lineage", 15)
    assert cli("verify", survivor.folder).returncode == 12
    survivor.flags = ["--listen", survivor.address]
    survivor.start()
    done = cluster.cli("get", "part", timeout=8)
    assert done.returncode == 0, done.stderr
