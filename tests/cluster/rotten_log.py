"""Rot in a member's log or journal."""

import contextlib
import re
import subprocess
import time

from machines import Cluster

from harness import (
    BIN,
    HANG_TIME,
    Fault,
    Server,
    Stopwatch,
    cli,
    in_time,
    make_objects,
    succeed,
    within,
    without_anchors,
)
from operating import flip, stop_with_pages_stored


def test_of_old_versions_makes_a_view_run_again():
    cluster = Cluster().form()
    db, runs = cluster.connect(), []
    files = [make_objects(db, 500, bytes(1500), str(name)) for name in range(300)]

    def rewrite(some, text):
        for parts in some:
            db.update(lambda tx, parts=parts: [tx.write(part, text.ljust(1500)) for part in parts])

    def check(view):
        runs.append(view.share())
        if len(runs) == 1:
            rewrite(files[:200:-1], b"later")
            for segment in cluster.primary().folder.glob("log/segment-*"):
                with contextlib.suppress(FileNotFoundError):
                    seen = re.finditer(b"what the view sees", segment.read_bytes())
                    flip(segment, *[found.end() for found in seen][-150:])
        for parts in files:
            view.read_many(parts[::20])

    rewrite(files, b"what the view sees")
    cluster.connect().view(check)


def stop_with_rot(cluster, *others):
    for value in ("saved", "the keel " * 2000, "later", "last"):
        cluster.put(value[:5], value)
    cluster.await_same_commit()
    last = cluster.machines[0]
    for machine in (*others, last):
        machine.stop()
    segment = min(last.folder.glob("log/segment-*"))
    seen = re.finditer(b"the keel", segment.read_bytes())
    flip(segment, *[found.start() for found in seen][::100])
    assert "log/segment" in cli("verify", last.folder).stderr
    return last


def test_of_the_last_member_is_forced_as_far_as_it_reads():
    cluster = Cluster().form()
    last = stop_with_rot(cluster, *cluster.machines[1:])
    succeed(cli("cluster", "force", last.folder, "--anyway"))
    last.start()
    assert cluster.get("saved") == "saved"


def test_that_a_start_has_cut_off_is_not_forgotten():
    without_anchors()
    cluster = Cluster()
    cluster.begin()
    last = stop_with_rot(cluster)
    last.start()
    assert within(HANG_TIME, lambda: last.log().count("recovered to commit") == 2)
    last.stop()
    assert "may lack commits" in cli("verify", last.folder).stderr
    assert "--anyway" in cli("cluster", "force", last.folder).stderr


def force_and_expect_the_log_kept(cluster, last):
    segment = min(last.folder.glob("log/segment-*"))
    bytes_before, inode = segment.read_bytes(), segment.stat().st_ino
    done = cli("cluster", "force", last.folder, "--anyway")
    assert done.returncode == 0, done
    last.start()
    assert cluster.get("saved") == "saved"
    cluster.put("newer", "the mast " * 4000)
    last.stop()
    kept = segment.with_name(f"cut.1.{segment.name}")
    assert kept.read_bytes() == bytes_before
    assert kept.stat().st_ino == inode, "a sector that fails now may read again"
    assert "log/cut.1.*" in done.stderr
    succeed(cli("verify", last.folder))


def test_that_force_cuts_off_is_kept():
    cluster = Cluster().form()
    force_and_expect_the_log_kept(cluster, stop_with_rot(cluster, *cluster.machines[1:]))


def test_that_a_start_has_cut_off_is_kept_by_force():
    without_anchors()
    cluster = Cluster()
    cluster.begin()
    last = stop_with_rot(cluster)
    last.start()
    assert within(HANG_TIME, lambda: last.log().count("recovered to commit") == 2)
    last.stop()
    assert b"the keel" in min(last.folder.glob("log/segment-*")).read_bytes()
    force_and_expect_the_log_kept(cluster, last)


def test_that_force_cannot_get_past_leaves_the_folder_as_it_was():
    cluster = Cluster()
    last = cluster.machines[0]
    make_objects((server := Server(folder=last.folder)).connect())
    stop_with_pages_stored(server)
    cluster.begin()
    cluster.put("part", "steel")
    last.stop()
    journals = list(last.folder.glob("state/journal*"))

    def contents():
        files = (file for file in last.folder.rglob("*") if file.is_file())
        return {file: hash(file.read_bytes()) for file in files}

    for journal in journals:
        flip(journal, 20)
    before = contents()
    done = cli("cluster", "force", last.folder, "--anyway")
    assert contents() == before
    assert (done.returncode, "nothing was changed" in done.stderr) == (12, True), done.stderr


def cluster_with_eight_values(repeats=1):
    cluster = Cluster().form()
    for number in range(8):
        cluster.put(f"part-{number}", f"the-value-{number}." * repeats)
    cluster.await_whole()
    cluster.await_same_commit()
    return cluster


def kill_all_when_idle(cluster):
    Stopwatch().wait_for(2)  # For each to note how far its log goes.
    for machine in cluster.machines:
        machine.kill()


def overwrite_value(machine, number):
    """Two blocks, which is more than parity makes up for."""
    with min(machine.folder.glob("log/segment-*")).open("r+b") as log:
        offset = log.read().index(f"the-value-{number}.".encode())
        log.seek(offset - offset % 4096)
        log.write(b"\1" * 8192)


def test_one_of_three_that_has_lost_its_end_is_not_forced_unasked():
    kill_all_when_idle(cluster := cluster_with_eight_values())
    overwrite_value(member := cluster.machines[1], 2)
    member.start()
    time.sleep(2)
    member.stop()
    if cli("cluster", "force", member.folder).returncode == 0:
        member.start()
        assert cluster.get("part-7") == "the-value-7."


def test_a_killed_member_is_forced_up_to_its_damaged_commit():
    kill_all_when_idle(cluster := cluster_with_eight_values())
    overwrite_value(last := cluster.machines[1], 7)
    succeed(cli("cluster", "force", last.folder, "--anyway"))
    last.start()
    for number in range(7):
        assert cluster.get(f"part-{number}") == f"the-value-{number}."


def test_of_two_stopped_members_is_mended_by_the_third():
    cluster = cluster_with_eight_values()
    for machine in reversed(cluster.machines):
        machine.stop()
    for number, machine in enumerate(cluster.machines[1:], 1):
        overwrite_value(machine, 2 * number)
    for machine in cluster.machines:
        machine.start()
    with in_time(15):
        assert cluster.get("part-7") == "the-value-7."


def test_read_errors_that_pass_need_no_new_history():
    kill_all_when_idle(cluster := cluster_with_eight_values(900))
    others, text = cluster.machines[1:], "the-value-3."
    log = min(others[0].folder.glob("log/segment-*")).read_bytes()
    places = log.index(text.encode()), log.rindex(text.encode())
    fault = Fault("bad-sectors", "/log/segment").begin(f"{at} {text}" for at in places)
    for machine in others:
        serve = [BIN / "strake", "serve", machine.folder, "--memory", "256MiB"]
        machine.process = subprocess.Popen([*fault.launcher, *serve])
    time.sleep(3)
    fault.end()
    for machine in cluster.machines:
        machine.kill()
        machine.start()
    with in_time(15):
        assert cluster.get("part-7") == "the-value-7." * 900


def test_of_the_journal_is_rewritten_or_reported_at_a_join():
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    server = Server(folder=first.folder)
    make_objects(server.connect())
    stop_with_pages_stored(server)
    cluster.begin()
    cluster.put("part", "steel")
    for journal in first.folder.glob("state/journal*"):
        flip(journal, 20)
    joiner.enter("join", by=cluster)
    joiner.start()
    with in_time(25):
        cluster.await_status(
            lambda status: joiner.name in status["in_sync"] or "journal" in str(status["problems"])
        )
