"""Every member knows the cluster's archive, and looks for it."""

import os
import shutil
from pathlib import Path

from machines import Cluster

from harness import HANG_TIME, attempt, cli, succeed, within, without_anchors
from operating import part_in, restore

WRONG_FOLDER = 15
INCOMPLETE = 23


def archived_cluster(*flags):
    return with_backup(Cluster().form("--archive", Path("archive").resolve(), *flags))


def with_backup(cluster, name="backup"):
    cluster.put("part", "old")
    succeed(cluster.cli("backup", name))
    cluster.await_status(lambda status: not status["problems"])
    return cluster


def kill_all(cluster):
    for machine in cluster.machines:
        machine.kill()


def reboot_without_its_mount(cluster, machine):
    machine.stop()
    machine.lose_the_archives_mount()
    machine.start()
    cluster.await_problem(f"{machine.name} cannot find the archive")
    return cluster.await_sound_members()


def cut_power_and_unmount(cluster):
    kill_all(cluster)
    Path("archive").rename("away")
    Path("archive").mkdir()
    for machine in cluster.machines:
        machine.start()
    cluster.await_problem("strake archive skip")
    assert cluster.refuses_to_serve()


def has_caught_up(status):
    prefix = f"{status['primary']}: "
    return status["primary"] and not any(one.startswith(prefix) for one in status["problems"])


def expect_to_restore_from(cluster, backup="backup", archive="archive"):
    cluster.put("part", "confirmed")
    cluster.await_status(has_caught_up)
    kill_all(cluster)
    succeed(cli("restore", backup, "restored", "--archive", archive))
    assert part_in("restored") == "confirmed"


def test_a_standby_without_its_mount_is_a_problem_and_the_last_to_lead():
    cluster = archived_cluster()
    primary, first, _ = cluster.roles()
    assert not reboot_without_its_mount(cluster, first)["can_lose_one"]
    assert within(HANG_TIME, lambda: "archive" in primary.fetch("/health"))
    for _ in range(2):
        cluster.await_sound_members()
        cluster.switch_over()
        assert cluster.primary() is not first
    assert not os.listdir("bare")
    expect_to_restore_from(cluster)


def test_a_member_that_names_another_archive_stops():
    cluster = archived_cluster()
    standby = cluster.roles()[1]
    standby.stop()
    refused = standby.cli("serve", standby.folder, "--memory", "256MiB", "--archive", "archve")
    assert refused.returncode == WRONG_FOLDER, refused.stderr
    assert f"set at {Path('archive').resolve()}." in refused.stderr, refused.stderr
    assert not Path("archve").exists()


def test_a_joiner_that_names_another_archive_stops():
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    first.flags = ["--archive", Path("archive").resolve()]
    cluster.begin()
    cluster.put("part", "old")
    joiner.enter("join", by=first)
    refused = joiner.cli("serve", joiner.folder, "--memory", "256MiB", "--archive", "archve")
    assert refused.returncode == WRONG_FOLDER, refused.stderr
    assert not Path("archve").exists()


def test_a_member_may_have_the_archive_at_another_path():
    cluster = archived_cluster()
    standby = cluster.roles()[1]
    Path("elsewhere").symlink_to("archive")
    standby.stop()
    standby.flags = ["--archive", Path("elsewhere").absolute()]
    standby.start()
    cluster.await_whole()
    cluster.switch_over("--to", standby.name)
    expect_to_restore_from(cluster)


def test_a_cold_start_waits_for_the_mount():
    cluster = archived_cluster()
    cut_power_and_unmount(cluster)
    Path("away").replace("archive")
    expect_to_restore_from(cluster)


def test_a_cold_start_goes_on_when_one_member_skips_the_archive():
    cluster = archived_cluster()
    cut_power_and_unmount(cluster)
    succeed(cli("archive", "skip", cluster.machines[1].folder))
    cluster.put("other", "unarchived")
    assert not os.listdir("archive")
    Path("away").replace("archive")
    expect_to_restore_from(cluster)


def test_a_cluster_that_was_replaced_serves_nobody_before_its_mount():
    without_anchors()
    cluster = archived_cluster()
    kill_all(cluster)
    succeed(restore("later"))
    succeed(cli("archive", "set", "later", "archive"))
    assert part_in("later") == "old"
    cut_power_and_unmount(cluster)
    Path("away").replace("archive")
    assert [machine.process.wait(HANG_TIME) for machine in cluster.machines] == [19] * 3


def test_a_running_cluster_is_given_an_archive_and_stops_it():
    cluster = Cluster().form()
    succeed(cli("archive", "set", cluster.roles()[1].folder, "first"))
    with_backup(cluster, "first-backup")
    succeed(cli("archive", "stop", cluster.roles()[0].folder))
    cluster.await_status(lambda status: not status["problems"])
    stopped = "\nstrake_archive_commit 0\n"
    assert within(HANG_TIME, lambda: stopped in cluster.primary().fetch("/metrics"))
    succeed(cli("archive", "set", cluster.roles()[2].folder, "archive"))
    with_backup(cluster).switch_over()
    expect_to_restore_from(cluster)


def test_a_first_member_alone_is_given_an_archive():
    cluster = Cluster()
    first = cluster.begin()
    cluster.put("part", "first")
    succeed(cli("archive", "set", first.folder, "archive"))
    succeed(cluster.cli("backup", "backup"))
    expect_to_restore_from(cluster.grow(first))


def test_a_primary_that_requires_the_archive_and_lacks_it_hands_over():
    cluster = archived_cluster("--archive-required")
    standby = cluster.roles()[1]
    reboot_without_its_mount(cluster, standby)
    cluster.cli("cluster", "switchover", "--to", standby.name)
    assert within(HANG_TIME, lambda: "handing over" in standby.log().split(" ready on ")[-1])
    expect_to_restore_from(cluster)


def test_a_member_that_leads_with_a_copy_marks_the_archive():
    without_anchors()
    cluster = archived_cluster()
    standby = cluster.roles()[1]
    standby.stop()
    succeed(attempt("cp", "-a", "archive", "copy"))
    standby.flags = ["--archive", Path("copy").resolve()]
    standby.start()
    cluster.await_sound_members()
    cluster.switch_over("--to", standby.name)
    cluster.put("part", "in the copy")

    def is_never_silently_short():
        shutil.rmtree("restored", ignore_errors=True)
        done = restore("restored")
        return done.returncode == INCOMPLETE or (
            done.returncode == 0 and int(done.stdout.split()[2]) > 1  # After another failover.
        )

    assert within(HANG_TIME, is_never_silently_short)


def test_a_member_that_an_earlier_release_told_of_an_archive_asks_for_it():
    cluster = Cluster()
    member = cluster.machines[0]
    member.enter("init")
    archive = Path("archive").resolve()
    (member.folder / "archive-link").write_text(f"{0:016x} \0{member.folder}\0{archive}")
    member.start()
    cluster.url = succeed(cli("url", member.folder))
    cluster.await_problem(f"strake archive set DIR {archive}")
