"""`cluster status` does not report good health because a member with a problem answers late."""

import threading
from pathlib import Path

from machines import PORT, Cluster
from matrix import CLIENTS


def test_of_the_primary():
    cluster = Cluster(wired=True).form("--archive", Path("archive").resolve())
    cluster.await_problem("has no backup")
    cluster.primary().drop(f"ip saddr {CLIENTS} tcp dport {PORT + 1}")
    threading.Timer(2, cluster.heal).start()
    assert cluster.status()["problems"], "it reports no problem"
