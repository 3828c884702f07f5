"""A cluster that runs without its database's archive says so, whichever member serves."""

import time

from machines import Cluster

from harness import within
from operating import archived


def test_after_a_switchover():
    cluster = Cluster()
    first, second, _ = cluster.machines
    archived(folder=first.folder).stop()
    cluster.form().switch_over("--to", second.name)
    cluster.await_whole()
    time.sleep(2)
    assert within(5, lambda: "archive" in str(cluster.status()["problems"])), "it has no problem"
