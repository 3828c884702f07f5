"""The primary alone can no longer write the archive."""

from pathlib import Path

from machines import Cluster

import strake
from harness import HANG_TIME, UNAVAILABLE, Fault, cli, succeed, within, without_anchors
from operating import await_mark, part_in, restore

INCOMPLETE = 23


def with_a_faulty_primary(*flags):
    """Gives the cluster, and what freezes the archive for its primary."""
    without_anchors()
    cluster, faults = Cluster(), {}
    for machine in cluster.machines:
        faults[machine] = Fault("freeze", "/archive/", name=machine.name)
        machine.launcher = faults[machine].launcher
    cluster.form("--archive", Path("archive").resolve(), *flags)
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    return cluster, faults


def freeze_for_the_primary(cluster, faults):
    """Saves until a primary has confirmed a commit without the archive."""

    def goes_on_without():
        fault = faults[primary := cluster.primary()].begin()
        cluster.put("part", "confirmed")
        if cluster.primary() is primary:
            return True
        fault.end()
        return False

    assert within(HANG_TIME, goes_on_without)


def test_a_standby_marks_the_archive():
    cluster, faults = with_a_faulty_primary()
    freeze_for_the_primary(cluster, faults)
    await_mark()
    assert restore("restored").returncode == INCOMPLETE


def test_a_standby_that_gets_the_archive_back_marks_it_then():
    cluster, faults = with_a_faulty_primary()
    for fault in faults.values():
        fault.begin()
    cluster.put("part", "confirmed")
    faults[cluster.roles()[1]].end()

    def is_marked_or_whole():
        """The standby may have taken over."""
        done = restore(f"restored-{len(list(Path().glob('restored-*')))}")
        return done.returncode == INCOMPLETE or "Restored commit 2 " in done.stdout

    assert within(HANG_TIME, is_marked_or_whole)


def test_a_standby_marks_one_that_the_cluster_has_left():
    cluster, faults = with_a_faulty_primary()
    for fault in faults.values():
        fault.begin()
    primary, standby, _ = cluster.roles()
    assert cli("archive", "set", primary.folder, "second").returncode == INCOMPLETE
    assert within(HANG_TIME, lambda: any(Path("second").glob("*/*.log")))
    cluster.put("part", "confirmed")
    faults[standby].end()
    await_mark()
    assert restore("restored").returncode == INCOMPLETE


def test_a_skip_holds_in_a_cluster_whose_required_archive_can_only_be_read():
    cluster, faults = with_a_faulty_primary("--archive-required")
    for fault in faults.values():
        fault.begin()
    cluster.cli("put", "part", input="held", timeout=2)
    for machine in cluster.machines:
        succeed(cli("archive", "skip", machine.folder))

    def is_skipped(machine):
        return (machine.folder / "archive-link").read_text().endswith("skipped")

    def saves():
        """A standby that has since taken over may need to be told again."""
        succeed(cli("archive", "skip", (primary := cluster.primary()).folder))
        saved = cluster.cli("put", "part", input="confirmed", timeout=5).returncode == 0
        is_kept = not within(1.5, lambda: not is_skipped(primary))
        return saved and is_kept

    assert within(HANG_TIME, saves)
    for fault in faults.values():
        fault.end()
    assert within(HANG_TIME, lambda: not any(map(is_skipped, cluster.machines)))


def save_as_it_freezes(cluster, faults):
    """Gives the id of the commit in doubt, or nothing if a failover came before it."""
    for fault in faults.values():
        fault.begin().end()
    cluster.put("part", "old")
    try:
        with cluster.connect(timeout=2).begin() as tx:
            tx.write(tx.lookup("part"), b"held")
            for fault in faults.values():
                fault.begin()
            tx.commit()
    except strake.OutcomeUnknown as doubt:
        return doubt.id
    except (strake.Unavailable, strake.Conflict):
        return None
    raise AssertionError("a commit was confirmed without the archive")


def test_a_cluster_that_requires_the_archive_confirms_no_commit_that_was_under_way():
    cluster, faults = with_a_faulty_primary("--archive-required")
    attempts = (save_as_it_freezes(cluster, faults) for _ in range(10))
    transaction = next(filter(None, attempts), None)
    assert transaction, "no commit came to be in doubt"
    cluster.primary().kill()
    asked = cluster.cli("outcome", transaction, timeout=4)
    assert asked.returncode == UNAVAILABLE or "aborted" in asked.stdout, asked
    for fault in faults.values():
        fault.end()
    is_kept = "committed" in succeed(cluster.cli("outcome", transaction))
    succeed(restore("restored"))
    assert part_in("restored") == ("held" if is_kept else "old")
