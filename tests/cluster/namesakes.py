"""Programs that cannot reach the primary are noticed, though one with the same URL can."""

import subprocess
import sys
import time

from machines import Cluster

from harness import background, make_objects, require, within

MONITOR = """
import sys, time, strake
url, label, stay = sys.argv[1:]
for _ in range(20):
    with strake.connect(url, label=label) as db:
        db.view(lambda view: view.files())
        print(flush=True)
        time.sleep(int(stay))
    time.sleep(3)
"""


def hide_the_primary_from_all_but_a_monitor(label, stay):
    cluster = Cluster(wired=True).form()
    primary = cluster.console = cluster.primary()
    command = [*primary.launcher, sys.executable, "-c", MONITOR, cluster.url, label, stay]
    cluster.monitor = subprocess.Popen(command, stdout=subprocess.PIPE)
    require(cluster.monitor.stdout.readline(), "the monitor to connect")
    make_objects(db := cluster.connect())
    primary.drop("ip saddr 192.0.2.100")
    saved = []
    background(lambda: saved.extend(make_objects(db, file="later")))
    return cluster, saved


def test_a_monitor_that_polls_does_not_prevent_the_handover():
    cluster, saved = hide_the_primary_from_all_but_a_monitor("", stay="0")
    assert within(30, lambda: saved), f"no save, and problems {cluster.status()['problems']}"


def test_a_connected_program_does_not_hide_the_problem():
    cluster, _ = hide_the_primary_from_all_but_a_monitor("", stay="60")
    assert within(25, lambda: time.sleep(0.5) or cluster.status()["problems"]), "none is shown"
