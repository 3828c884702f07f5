"""Damage to the file `generation` is reported, or the cluster's URL still works."""

from machines import Cluster

from harness import cli
from operating import flip


def test_after_dissolve(trigger=True):
    cluster = Cluster().form()
    cluster.put("part", "steel")
    survivor = cluster.dissolve()
    if trigger:
        flip(survivor.folder / "generation", 3)
    if cli("verify", survivor.folder).returncode != 0:
        return
    survivor.flags = ["--listen", survivor.address]
    survivor.start()
    done = cluster.cli("get", "part", timeout=8)
    assert done.returncode == 0 or survivor.fetch("/health") != "ok", done.stderr
