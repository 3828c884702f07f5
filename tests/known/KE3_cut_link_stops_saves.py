"""Saves pause for about a second at most when a link between two members is cut."""

import time

from machines import Cluster

from crowd import Crowd
from harness import make_objects


def test_from_the_primary_to_the_leader_of_etcd():
    cluster = Cluster(wired=True).form()
    [part] = make_objects(cluster.connect())
    editor = Crowd(cluster, 1, 50, lambda tx: tx.write(part, b"edited"))
    for _ in range(5):
        leader = next(machine for machine in cluster.machines if machine.leads_etcd())
        primary = cluster.others(leader)[0]
        cluster.switch_over("--to", primary.name)
        cluster.await_whole()
        primary.deaf_to(leader)
        leader.deaf_to(primary)
        time.sleep(6)
        cluster.heal()
        cluster.await_whole()
        assert editor.longest_wait < 2, f"saves stopped for {editor.longest_wait:.1f} s"
