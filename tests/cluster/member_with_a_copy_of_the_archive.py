"""A member has a copy of the archive at the archive's path, and cannot see the original."""

import shutil
from pathlib import Path

from shared_archive import INCOMPLETE, archived_cluster, expect_to_restore_from, kill_all

from harness import HANG_TIME, attempt, cli, succeed, within, without_anchors
from operating import await_mark, part_in, restore

NOT_SHARED = "is not the folder that the primary writes"


def give_a_copy(machine):
    succeed(attempt("cp", "-a", "archive", "copy"))
    machine.mount_at_each_start("mount --bind copy archive")


def cluster_and_its_standby_with_a_copy():
    without_anchors()
    cluster = archived_cluster()
    standby = cluster.roles()[1]
    standby.stop()
    give_a_copy(standby)
    standby.start()
    cluster.await_sound_members()
    return cluster, standby


def expect_a_warned_restore(cluster):
    await_mark()
    kill_all(cluster)
    assert (done := restore("restored")).returncode == INCOMPLETE, done


def test_is_a_problem_before_any_commit_and_the_last_to_lead():
    cluster, standby = cluster_and_its_standby_with_a_copy()
    cluster.await_problem(f"{standby.name}: {Path('archive').resolve()} {NOT_SHARED}")
    assert not cluster.await_problem(f"{standby.name} cannot find the archive")["can_lose_one"]
    cluster.switch_over()
    assert cluster.primary() is not standby
    expect_to_restore_from(cluster)


def test_is_no_problem_once_it_has_the_original():
    cluster, standby = cluster_and_its_standby_with_a_copy()
    cluster.await_problem(NOT_SHARED)
    standby.stop()
    standby.launcher = []
    standby.start()
    cluster.await_status(lambda status: not status["problems"])
    cluster.switch_over("--to", standby.name)
    expect_to_restore_from(cluster)


def test_has_the_original_marked_when_it_leads():
    cluster, standby = cluster_and_its_standby_with_a_copy()
    cluster.switch_over("--to", standby.name)
    cluster.put("part", "in the copy")
    expect_a_warned_restore(cluster)


def test_has_the_original_marked_before_its_first_commit():
    cluster, standby = cluster_and_its_standby_with_a_copy()
    cluster.switch_over("--to", standby.name)
    cluster.await_problem(NOT_SHARED)
    expect_a_warned_restore(cluster)


def test_leaves_the_original_whole_or_refused_when_a_sound_member_leads_again():
    cluster, standby = cluster_and_its_standby_with_a_copy()
    cluster.switch_over("--to", standby.name)
    cluster.put("part", "in the copy")
    cluster.await_sound_members()
    cluster.switch_over()
    cluster.put("other", "in the original")
    cluster.await_problem(f"{standby.name} cannot find the archive")
    kill_all(cluster)
    done = restore("restored")
    if done.returncode == 0:
        assert part_in("restored") == "in the copy"
    else:
        assert done.returncode == INCOMPLETE or "the archive lacks commits" in done.stderr, done


def served_by_two_with_a_copy():
    """Gives the third too, which is stopped."""
    cluster, standby = cluster_and_its_standby_with_a_copy()
    away, second = cluster.others(standby)
    second.stop()
    second.launcher = standby.launcher
    second.start()
    cluster.await_sound_members()
    away.stop()
    return cluster, away


def test_has_the_original_marked_by_a_member_that_returns():
    cluster, away = served_by_two_with_a_copy()
    cluster.put("part", "in the copy")
    assert "was behind" not in cli("verify", "archive").stdout
    away.start()
    cluster.await_problem(f"{away.name} cannot find the archive")
    expect_a_warned_restore(cluster)


def test_has_a_change_to_the_accounts_marked_by_a_member_that_returns():
    cluster, away = served_by_two_with_a_copy()
    succeed(cli("user", "add", cluster.primary().folder, "visitor"))
    away.start()

    def is_warned():
        shutil.rmtree("restored", ignore_errors=True)
        return "cannot know of all later changes" in restore("restored").stderr

    assert within(HANG_TIME, is_warned)
