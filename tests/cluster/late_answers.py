"""`cluster status` does not report good health because a member with a problem is out of reach."""

from pathlib import Path

from machines import PORT, Cluster
from matrix import CLIENTS


def test_of_the_primary():
    cluster = Cluster(wired=True).form("--archive", Path("archive").resolve())
    cluster.await_problem("has no backup")
    cluster.await_whole()
    primary = cluster.primary()
    primary.drop(f"ip saddr {CLIENTS} tcp dport {PORT + 1}")
    assert cluster.status()["problems"], "it reports no problem"
    cluster.await_problem(f"{primary.name} runs, but did not answer")


def test_of_a_primary_that_only_a_second_try_reaches():
    cluster = Cluster(wired=True).form("--archive", Path("archive").resolve())
    cluster.await_problem("has no backup")
    cluster.await_whole()
    # It drops the first packet of every other connection, which is sent again a second later.
    first_packets = f"ip saddr {CLIENTS} tcp dport {PORT + 1} tcp flags syn"
    cluster.primary().drop(f"{first_packets} numgen inc mod 2 == 0")
    assert "has no backup" in str(cluster.status()["problems"])
