"""A new primary finds little or no room on the archive's disk."""

import os

from machines import Cluster

from harness import (
    MIB,
    Stopwatch,
    cli,
    fill,
    in_time,
    make_objects,
    small_disk,
    succeed,
    without_anchors,
)

INCOMPLETE = 23


def await_sound_archive(cluster):
    cluster.await_status(lambda status: "archive" not in str(status["problems"]))


def archived_on(disk):
    cluster = Cluster().form("--archive", disk)
    succeed(cluster.cli("backup", "backup"))
    return cluster


def test_mf4_a_restore_knows_that_it_is_short():
    without_anchors()
    disk = small_disk("110m")
    cluster = archived_on(disk)
    cluster.await_status(lambda status: not status["problems"])
    fill(disk)
    cluster.primary().kill()
    cluster.put("part", "confirmed")
    cluster.await_problem("is stuck")
    Stopwatch().wait_for(3)
    for machine in cluster.machines:
        machine.kill()
    assert "was behind" in cli("verify", disk).stdout
    assert cli("restore", "backup", "short", "--archive", disk).returncode == INCOMPLETE


def test_me11_a_backup_gets_past_a_file_that_cannot_be_copied():
    disk = small_disk("110m")
    cluster = archived_on(disk)
    make_objects(cluster.connect(), 50, os.urandom(MIB))
    cluster.await_status(lambda status: not status["problems"])
    lost = cluster.primary()
    lost.kill()
    cluster.put("part", "confirmed")
    succeed(cluster.cli("backup", "later"))
    with in_time(15):
        await_sound_archive(cluster)
    for machine in cluster.others(lost):
        machine.kill()
    for backup in "backup", "later":
        succeed(cli("restore", backup, f"from-{backup}", "--archive", disk))
