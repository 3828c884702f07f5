"""A restore does not pass for whole after a failover from a primary that was only paused."""

import os
import shutil
import signal
import time
from pathlib import Path

from machines import Cluster

from harness import MIB, make_objects, mount, require, succeed, without_anchors
from operating import expect_whole_or_warned


def archived_cluster():
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    return cluster


def test_to_a_member_without_the_archive(fault=signal.SIGSTOP):
    without_anchors()
    cluster = archived_cluster()
    first, *others = cluster.roles()
    for machine in others:
        machine.stop()
        machine.flags = []
        machine.lose_the_archives_identity()
        machine.start()
        cluster.await_sound_members()
    require(cluster.primary() is first, "the same primary")
    first.process.send_signal(fault)
    cluster.put("part", "passed on")
    time.sleep(2)
    first.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    require(cluster.primary() is not first, "a failover")
    cluster.put("part", "confirmed")
    for machine in cluster.machines:
        machine.kill()
    expect_whole_or_warned("confirmed")


def test_with_no_room_for_the_copy(fault=signal.SIGSTOP):
    without_anchors()
    disk = mount("archive", "-t", "tmpfs", "-o", "size=400m", "small")
    cluster = archived_cluster()
    make_objects(cluster.connect(), 50, os.urandom(MIB))
    cluster.await_status(lambda status: not status["problems"])
    with (disk / "filler").open("wb") as filler:  # Only now, since any takeover needs room.
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 40 * MIB)
    first, *others = cluster.roles()
    first.process.send_signal(fault)
    cluster.put("part", "confirmed")
    time.sleep(5)
    for machine in *others, first:
        machine.kill()
    expect_whole_or_warned("confirmed")
