"""A restore does not pass for whole after a member that never had the archive has served."""

from pathlib import Path

from machines import Cluster

from harness import cli, succeed, without_anchors
from operating import await_mark, part_in, restore

INCOMPLETE = 23


def served_by_a_joiner_that_names_no_archive(*, can_archive):
    without_anchors()
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    for machine in cluster.others(joiner):
        machine.flags = ["--archive", Path("archive").resolve()]
    if not can_archive:
        joiner.lose_the_archives_identity()
    cluster.begin()
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    for machine in cluster.others(first):
        machine.enter("join", by=first)
        machine.start()
    cluster.await_sound_members()
    cluster.url = succeed(cli("url", first.folder))
    cluster.switch_over("--to", joiner.name)
    cluster.put("part", "confirmed")
    return cluster


def restore_after_a_power_cut(cluster):
    for machine in cluster.machines:
        machine.kill()
    return restore("restored")


def test_after_a_switchover():
    cluster = served_by_a_joiner_that_names_no_archive(can_archive=False)
    await_mark()
    assert (done := restore_after_a_power_cut(cluster)).returncode == INCOMPLETE, done


def test_after_a_force_on_a_machine_that_had_all_the_members():
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_same_commit()
    cluster.await_anchors(*cluster.machines)
    forced = cluster.primary()
    for machine in cluster.machines:
        machine.kill()
    succeed(cli("cluster", "force", forced.folder, "--anyway"))
    forced.flags = []
    forced.start()
    cluster.put("part", "confirmed")
    cluster.await_anchors(forced)
    forced.kill()
    done = restore("restored")
    assert done.returncode == INCOMPLETE and f"at {forced.address}" in done.stderr, done


def test_but_one_that_finds_it_archives():
    cluster = served_by_a_joiner_that_names_no_archive(can_archive=True)
    cluster.await_status(lambda status: not status["problems"])
    succeed(restore_after_a_power_cut(cluster))
    assert part_in("restored") == "confirmed"
