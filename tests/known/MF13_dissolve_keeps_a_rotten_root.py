"""`dissolve` gives up no copy while `state/root` is damaged in the one that stays."""

import time

from machines import Cluster

from harness import cli
from operating import flip


def test_both_its_blocks():
    cluster = Cluster().form()
    cluster.put("part", "saved")
    primary = cluster.primary()
    time.sleep(4)
    flip(primary.folder / "state/root", 20, 4096 + 20)
    if cli("cluster", "dissolve", primary.folder).returncode == 0:
        assert (checked := cli("verify", primary.folder)).returncode == 0, checked.stderr
