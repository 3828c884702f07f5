"""Clients and members find out an old copy, though no machine remembers what it served."""

import contextlib
from pathlib import Path

from machines import Cluster, Machine

import strake
from harness import (
    HANG_TIME,
    Server,
    another_machine,
    cli,
    lineage,
    pass_for_snapshot,
    patient_cli,
    succeed,
    within,
)
from operating import serve_instead
from server import patiently

HALTED = 19


def start_anew(*machines):
    another_machine()
    for machine in machines:
        machine.start()


def generation(machine):
    return f"generation {lineage(machine.folder)[0]:016x}"


def part_by(db):
    return db.view(lambda view: view.read(view.lookup("part")))


def expect_to_give_way(machine, to):
    assert machine.process.wait(HANG_TIME) == HALTED, machine.log()
    assert f"a cluster is serving this database as {generation(to)}" in machine.log()
    another_machine()
    again = cli("serve", machine.folder, "--listen", "127.0.0.1:0", "--memory", "256MiB")
    assert again.returncode == HALTED, again.stderr


def restore_at(machine):
    another_machine()
    succeed(cli("restore", "backup", machine.folder))
    machine.flags = ["--listen", machine.address]


@contextlib.contextmanager
def forced_while_the_others_are_paused(cluster):
    *away, survivor = cluster.roles()
    with away[0].frozen(), away[1].frozen():
        survivor.stop()
        another_machine()
        succeed(cli("cluster", "force", survivor.folder))
        survivor.start()
        yield survivor


def test_a_quorum_that_returns_stops_a_forced_member():
    cluster = Cluster().form()
    cluster.put("part", "old")
    with forced_while_the_others_are_paused(cluster) as forced:
        own = "--url", succeed(cli("url", forced.folder)), "--timeout", HANG_TIME / 2
        succeed(cli("put", "part", *own, input="forced"))
    expect_to_give_way(forced, to=cluster.others(forced)[0])
    cluster.await_problem(generation(forced))
    assert succeed(cluster.cli("get", "part")) == "old"

    spare = f"{forced.host}:27200"
    succeed(cli("adopt", forced.folder, "--current"))
    forced.flags = ["--listen", spare]
    forced.start()
    succeed(cli("cluster", "vouch", forced.folder))
    url = succeed(cli("url", forced.folder, "--address", spare))
    assert succeed(patient_cli("get", "part", "--url", url)) == "forced"


def test_of_two_quorums_the_one_that_is_listed_stops():
    cluster = Cluster().form()
    cluster.put("part", "old")
    with forced_while_the_others_are_paused(cluster) as forced:
        joiner = Machine(4, forced.host.rpartition(".")[0] + ".4")
        joiner.enter("join", by=forced)
        joiner.start()
        url = succeed(cli("url", forced.folder))
        successor = Cluster()
        successor.url = url
        successor.await_status(lambda status: status["primary"] and len(status["in_sync"]) == 2)
        successor.put("part", "forced")
    earlier = cluster.others(forced)
    assert within(HANG_TIME, lambda: any(one.process.poll() is not None for one in earlier))
    expect_to_give_way(next(one for one in earlier if one.process.poll() is not None), to=forced)
    assert succeed(successor.cli("get", "part")) == "forced"
    assert succeed(cluster.cli("get", "part")) == "forced"


def test_a_primary_stops_a_restore_at_a_members_address():
    cluster = Cluster().form()
    first, second, _ = cluster.machines
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.put("part", "confirmed")
    first.kill()
    first.empty()
    restore_at(first)
    first.start()
    expect_to_give_way(first, to=second)
    cluster.await_problem(generation(first))
    assert succeed(cluster.cli("get", "part")) == "confirmed"


def test_a_primary_stops_a_folder_from_before_the_cluster_that_lacks_no_commit():
    cluster = Cluster()
    first, second, _ = cluster.machines
    succeed(cli("init", first.folder))
    put_back = first.snapshot()
    cluster.form()
    first.kill()
    put_back()
    pass_for_snapshot(first.folder)
    first.flags = ["--listen", first.address]
    start_anew(first)
    expect_to_give_way(first, to=second)
    cluster.await_problem(f"generation {0:016x}")


def test_a_waiting_client_bars_a_vouch_until_its_commit_is_back():
    cluster = Cluster().form()
    lost, rolled_back, lagging = cluster.roles()
    cluster.put("part", "old")
    rolled_back.stop()
    put_back = rolled_back.snapshot()
    rolled_back.start()
    cluster.await_whole()
    lagging.kill()
    cluster.put("part", "confirmed")
    with strake.connect(cluster.url, timeout=HANG_TIME) as db:
        assert part_by(db) == b"confirmed"
        lost.kill()
        rolled_back.kill()
        put_back()
        another_machine()
        pass_for_snapshot(rolled_back.folder)
        start_anew(rolled_back, lagging)
        cluster.await_problem("which no running member has")
        refused = cluster.try_vouch()
        assert refused.returncode != 0 and "a client has seen commit" in refused.stderr
        lost.start()
        cluster.await_whole()
        assert part_by(db) == b"confirmed"


def test_a_clusters_url_passes_over_a_restore_that_does_not_list_it():
    original = Server()
    cluster = Cluster()
    first = cluster.machines[0]
    succeed(original.cli("put", "part", input="old"))
    succeed(original.cli("backup", "backup"))
    original.stop()
    restore_at(first)
    first.flags = []
    cluster.form().put("part", "confirmed")
    known = generation(first).split()[1]
    cluster.url = original.url.split("@")[0] + "@" + cluster.url.split("@")[1]  # Both accept it.
    for machine in cluster.machines:
        machine.kill()
    first.empty()
    restore_at(first)
    first.start()

    def is_passed_over():
        refused = cluster.cli("get", "part", timeout=10)
        assert refused.returncode != 0, "the cluster's URL reads it"
        return generation(first) in refused.stderr and f"--replaces {known}" in refused.stderr

    assert within(HANG_TIME, is_passed_over)
    assert first.process.poll() is None


def client_of_a_restore(cluster, account_url=None):
    """It has been served by a restore that has since stopped, and goes on to call the members."""
    stray = Server()
    another_machine()
    succeed(cli("restore", "backup", "stray"))
    serve_instead(stray, Path("stray"))
    own = succeed(cli("url", "stray", "--address", stray.address))
    addresses = ",".join([stray.address, *(machine.address for machine in cluster.machines)])
    url = f"{(account_url or own).split('@')[0]}@{addresses}/{own.rpartition('/')[2]}"
    db = patiently(lambda: strake.connect(f"{url}?cluster={lineage('stray')[0]:016x}", timeout=10))
    stray.kill()
    return db


def refusal_of(db):
    try:
        db.update(lambda tx: tx.create_file("never made"))
    except strake.Error as error:
        return str(error)
    return ""


def test_a_client_of_a_restore_stops_no_quorum():
    cluster = Cluster().form()
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    with client_of_a_restore(cluster, cluster.url) as db:
        assert within(HANG_TIME, lambda: "--replaces" in refusal_of(db))
        cluster.switch_over()
        cluster.put("part", "confirmed")
        cluster.await_whole()


def test_only_with_an_account_does_a_restores_client_bar_a_cold_start():
    cluster = Cluster().form()
    first, *others = cluster.machines
    succeed(cluster.cli("backup", "backup"))
    for machine in cluster.machines:
        machine.kill()
    with client_of_a_restore(cluster) as of_the_backup_alone:
        start_anew(first)
        assert within(HANG_TIME, lambda: "waiting for" in refusal_of(of_the_backup_alone))
        start_anew(*others)
        cluster.await_whole()

    for machine in cluster.machines:
        machine.kill()
    Path("stray").rename("earlier-stray")
    with client_of_a_restore(cluster, cluster.url):
        start_anew(first)
        cluster.await_problem("which replaces this cluster")
        start_anew(*others)
        cluster.await_status(
            lambda status: all(one["role"] == "standby" for one in status["members"])
        )
        assert "which replaces this cluster" in cluster.try_vouch().stderr
