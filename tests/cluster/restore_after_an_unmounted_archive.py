"""A restore does not pass for whole after a member served with its archive not mounted."""

from pathlib import Path

from machines import Cluster

from harness import another_machine, succeed
from operating import part_in, restore


def serve_after_a_reboot(*, mounted):
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    standby = cluster.roles()[1]
    standby.stop()
    if not mounted:
        standby.lose_the_archives_mount()
    standby.start()
    cluster.await_sound_members()
    cluster.switch_over("--to", standby.name)
    cluster.put("part", "confirmed")
    cluster.await_same_commit()
    cluster.await_anchors(standby)
    if mounted:
        cluster.await_status(lambda status: not status["problems"])
    for machine in *cluster.others(standby), standby:
        machine.kill()


def test_after_a_switchover():
    serve_after_a_reboot(mounted=False)
    for mark in Path("archive").glob("*/*.ahead"):  # As if no member could reach the archive.
        mark.unlink()
    done = restore("restored")
    assert (done.returncode, "this machine has served" in done.stderr) == (23, True), done


def test_on_another_machine_since_the_standbys_marked_it():
    serve_after_a_reboot(mounted=False)
    another_machine()
    assert (done := restore("restored")).returncode == 23, done


def test_but_one_that_had_its_mount_is_whole():
    serve_after_a_reboot(mounted=True)
    done = restore("restored")
    assert done.returncode == 0, done.stderr
    assert part_in("restored") == "confirmed"
