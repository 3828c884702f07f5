"""A member's machine knows that its disk has gone back, or that its folder was replaced."""

import contextlib
import os
from pathlib import Path

from machines import PORT, Cluster

from harness import (
    HANG_TIME,
    Fault,
    cli,
    lineage,
    lose_anchors,
    pass_for_snapshot,
    prepare_machine,
    skip_without,
    succeed,
    within,
)
from operating import archived

MISUSE, BEHIND = 2, 19


def snapshot(machine):
    """Gives what rolls the stopped machine's volume back."""
    put_back = machine.snapshot()

    def roll_back():
        put_back()
        pass_for_snapshot(machine.folder)

    return roll_back


def expect_refusal_alone(machine):
    with contextlib.suppress(AssertionError):
        machine.serve_alone()
    assert machine.process.poll() == BEHIND, machine.log()


def test_an_old_disk_is_not_vouched_for_beside_a_member_that_lagged():
    cluster = Cluster().form()
    lost, rolled_back, lagging = cluster.machines
    cluster.put("part", "old")
    rolled_back.stop()
    roll_back = snapshot(rolled_back)
    rolled_back.start()
    cluster.await_whole()
    lagging.kill()
    cluster.put("part", "confirmed")
    cluster.await_anchors(rolled_back)
    lost.kill()
    rolled_back.kill()
    roll_back()
    done = cli("cluster", "force", rolled_back.folder)
    assert (done.returncode, "this machine has served" in done.stderr) == (MISUSE, True)
    rolled_back.start()
    lagging.start()
    cluster.await_problem("this machine has served")
    assert cluster.try_vouch().returncode != 0
    assert cluster.refuses_to_serve()
    lost.start()
    assert cluster.get("part") == "confirmed"


def test_three_old_volumes_serve_nobody():
    cluster = Cluster().form()
    cluster.put("part", "old")
    for machine in cluster.machines:
        machine.kill()
    roll_backs = [snapshot(machine) for machine in cluster.machines]
    for machine in cluster.machines:
        machine.start()
    cluster.put("part", "confirmed")
    cluster.await_whole()
    cluster.await_anchors(*cluster.machines)
    for machine in cluster.machines:
        machine.kill()
    for machine, roll_back in zip(cluster.machines, roll_backs, strict=True):
        roll_back()
        machine.start()
    cluster.await_problem("this machine has served")
    assert cluster.refuses_to_serve()


def test_one_old_volume_catches_up_unaided():
    cluster = Cluster().form()
    _, standby, _ = cluster.roles()
    standby.stop()
    roll_back = snapshot(standby)
    standby.start()
    cluster.put("part", "confirmed")
    cluster.await_anchors(standby)
    standby.stop()
    roll_back()
    standby.start()
    assert within(HANG_TIME, lambda: "this machine has served" in standby.log())
    cluster.await_whole()
    cluster.put("part", "later")
    cluster.await_anchors(standby)


def test_a_folder_from_before_the_cluster_is_refused():
    cluster = Cluster()
    first = cluster.machines[0]
    succeed(cli("init", first.folder))
    first.serve_alone()
    succeed(cli("put", "part", "--url", succeed(cli("url", first.folder)), input="old"))
    first.stop()
    put_back = first.snapshot()
    cluster.form().put("part", "confirmed")
    assert len({lineage(machine.folder) for machine in cluster.machines}) == 1
    first.stop()
    put_back()
    with cluster.machines[1].frozen(), cluster.machines[2].frozen():
        expect_refusal_alone(first)


def test_a_folder_from_before_a_cluster_with_host_names_is_refused():
    cluster = Cluster(wired=True)
    first = cluster.machines[0]
    Path("hosts").write_text(f"{first.host} db1\n")
    skip_without("PRIVATE_MOUNTS" in os.environ, "mounts of its own")
    prepare_machine("mount", "--bind", "hosts", "/etc/hosts")
    first.address = f"db1:{PORT}"
    succeed(cli("init", first.folder))
    first.serve_alone()
    first.stop()
    put_back, first.flags = first.snapshot(), []
    cluster.begin()
    cluster.put("part", "confirmed")
    cluster.await_anchors(first)
    first.stop()
    put_back()
    expect_refusal_alone(first)


def test_an_earlier_restore_with_a_fast_clock_is_refused():
    (original := archived()).stop()
    cluster = Cluster()
    first = cluster.machines[0]
    next_year = Fault("wrong-date", 365).begin().launcher
    succeed(cli("restore", "backup", first.folder, launcher=next_year))
    put_back = first.snapshot()
    first.empty()
    succeed(cli("restore", "backup", first.folder))
    cluster.form().put("part", "confirmed")
    cluster.await_anchors(first)
    cluster.url = original.url.split("@")[0] + "@" + cluster.url.split("@")[1]  # Both accept it.
    for machine in cluster.machines:
        machine.kill()
    put_back()
    expect_refusal_alone(first)
    lose_anchors(first.address)
    first.start()
    assert cluster.cli("get", "part", timeout=10).stdout != "old", "the cluster's URL reads it"


def test_a_trial_draws_no_client_while_every_member_restarts():
    cluster = Cluster().form()
    first = cluster.machines[0]
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.put("part", "confirmed")
    for machine in cluster.machines:
        machine.kill()
    live, first.folder = first.folder, Path("spare").resolve()
    succeed(cli("restore", "backup", first.folder, "--trial"))
    first.serve_alone()
    assert cluster.cli("get", "part", timeout=10).stdout != "old", "the cluster's URL reads it"
    first.stop()
    first.folder, first.flags = live, []
    for machine in cluster.machines:
        machine.start()
    assert cluster.get("part") == "confirmed"


def test_the_clusters_status_has_each_members_note():
    Path("blocked").touch()
    os.environ["STRAKE_ANCHORS"] = str(Path("blocked/anchors").resolve())
    cluster = Cluster().form()
    notes = [f"{machine.name}: this machine cannot remember" for machine in cluster.machines]

    def has_all(text):
        return all(note in text for note in notes)

    cluster.await_status(
        lambda status: has_all(str(status.get("notes"))) and not status["problems"]
    )
    assert within(HANG_TIME, lambda: has_all(cluster.cli("cluster", "status").stdout))
