"""A backup frees an archive that lacks room for the copy that a takeover makes."""

import os

from machines import Cluster

from harness import MIB, make_objects, mount, succeed, within


def test_of_its_newest_file():
    disk = mount("archive", "-t", "tmpfs", "-o", "size=110m", "small")
    cluster = Cluster().form("--archive", disk)
    succeed(cluster.cli("backup", "backup"))
    make_objects(cluster.connect(), 50, os.urandom(MIB))
    cluster.await_status(lambda status: not status["problems"])
    cluster.primary().kill()
    cluster.put("part", "confirmed")
    succeed(cluster.cli("backup", "second"))
    freed = within(15, lambda: "archive" not in str(cluster.status()["problems"]))
    assert freed, cluster.status()["problems"]
