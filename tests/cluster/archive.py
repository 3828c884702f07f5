"""One archive that all members share."""

import ctypes
import os
from pathlib import Path

from harness import Server, cli, skip_without, succeed
from machines import Cluster


def restored(name):
    succeed(cli("restore", "backup", "restored", "--archive", "share/archive"))
    server = Server()
    server.stop()
    server.folder = Path("restored")
    server.start()
    return succeed(cli("get", name, "--url", succeed(cli("url", "restored"))))


def archived_cluster():
    Path("share").mkdir()
    cluster = Cluster().form("--archive", Path("share/archive").resolve())
    cluster.put("part", "first")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(is_healthy)
    return cluster


def is_healthy(status):
    return not status["problems"]


def test_each_primary_carries_the_archive_on():
    cluster = archived_cluster()
    cluster.switch_over()
    cluster.put("part", "second")
    cluster.await_status(is_healthy)
    with cluster.primary().frozen():
        cluster.put("part", "third")
    cluster.await_status(is_healthy)
    lost = cluster.primary()
    lost.kill()
    cluster.put("part", "last")
    cluster.await_status(lambda status: not any("archive" in one for one in status["problems"]))
    for machine in cluster.others(lost):
        machine.kill()
    assert restored("part") == "last"


def test_an_archive_that_hangs_stops_no_member():
    skip_without("PRIVATE_MOUNTS" in os.environ and os.access("/dev/fuse", os.W_OK), "FUSE")
    cluster = archived_cluster()
    libc, fuse = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR)
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse
    skip_without(libc.mount(b"hung", b"share", b"fuse", 0, options) == 0, "FUSE")
    for value in ("second", "last"):
        cluster.switch_over()
        cluster.put("part", value)
        cluster.await_whole()
    cluster.await_problem("the archive is")
    os.close(fuse)
    libc.umount2(b"share", 2)
    cluster.await_status(is_healthy)
    assert restored("part") == "last"
