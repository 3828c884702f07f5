"""What one server promises holds when another takes its place."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

from machines import Cluster, Counting

import strake
from harness import (
    BIN,
    HANG_TIME,
    cli,
    fill,
    make_objects,
    prepare_machine,
    read,
    small_disk,
    succeed,
    within,
    write,
)
from relay import make_bulk


def test_no_commit_is_lost_or_repeated_however_the_primary_goes():
    cluster = Cluster().form()
    counting = Counting(cluster.url)
    with cluster.primary().frozen():
        counting.await_progress()
    cluster.await_whole()
    cluster.switch_over()
    for end in ("kill", "stop"):
        cluster.await_whole()
        primary = cluster.primary()
        getattr(primary, end)()
        counting.await_progress()
        primary.start()
    counting.audit()
    cluster.await_same_commit()


def test_a_client_of_the_first_member_learns_the_others():
    cluster = Cluster()
    first = cluster.begin()
    counting = Counting(cluster.first_url)
    cluster.grow(first)
    assert "," not in cluster.first_url
    first.kill()
    counting.audit()


def test_caches_watches_claims_and_outcomes_carry_on():
    cluster = Cluster().form()
    db, other = cluster.connect(), cluster.connect()
    claimed, watched, *rest = make_bulk(other, 2000, 1000)
    saved = cluster.put("part", "saved")
    db.view(lambda view: view.read_many(rest))
    claim, watch = db.claim([claimed]), db.watch(objects=[watched])

    cluster.primary().kill()
    write(other, claimed, b"theirs")
    write(other, watched, b"news")

    received = db.counters().bytes_received
    db.view(lambda view: view.read_many(rest))
    assert db.counters().bytes_received - received < 200_000, "the cache was fetched again"
    assert within(HANG_TIME, lambda: watch.next(1))
    assert read(db, watched) == b"news"
    assert succeed(cluster.cli("outcome", saved)).startswith("committed")
    try:
        write(db, claimed, b"ours")
    except strake.ClaimLost:
        assert not claim.held()
    assert read(other, claimed) == b"theirs"


def test_revisions_are_read_compared_and_reverted_to_on_the_next_primary():
    cluster = Cluster().form()
    db = cluster.connect()

    def issue(tx):
        block = tx.create_file("block")
        return {tx.create(block, data): data for data in map(os.urandom, [100_000, *[500] * 300])}

    issued = db.update(issue)
    revision = db.create_revision("B")
    db.drop_revision(db.create_revision("C"))
    db.update(lambda tx: tx.drop_file("block"))

    def contents(view):
        return {id: bytes(view.read(id)) for id in issued}

    cluster.primary().kill()
    assert [info.revision for info in db.revisions()] == [revision]
    assert db.view(contents, revision=revision) == issued
    assert db.view(lambda view: len(list(view.changes(revision)))) == len(issued)
    db.update(lambda tx: tx.revert("block", revision))
    assert cluster.connect().view(contents) == issued


def test_an_upload_within_an_update_is_made_again():
    cluster = Cluster().form()
    db, half, victims = cluster.connect(), os.urandom(12 << 20), [cluster.primary()]

    def save(tx):
        upload = db.upload()
        upload.append(half)
        if victims:
            victims.pop().kill()
        upload.append(half)
        return tx.create(tx.create_file("drawings"), upload)

    assert read(db, db.update(save)) == 2 * half


def test_a_backup_carries_on():
    cluster = Cluster().form()
    make_objects(cluster.connect(), 6000, os.urandom(7000))
    primary = cluster.primary()
    backup = subprocess.Popen(
        [BIN / "strake", "backup", "backup", "--url", cluster.url, "--timeout", "60"]
    )
    while sum(file.stat().st_size for file in Path("backup").glob("pages*")) < 1 << 20:
        assert backup.poll() is None
    primary.kill()
    assert backup.wait(HANG_TIME) == 0
    succeed(cli("verify", "backup"))


def test_a_put_that_a_failover_aborts_is_made_again():
    cluster = Cluster(wired=True).form()
    put = subprocess.Popen(
        [BIN / "strake", "put", "part", "--url", cluster.url],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert within(HANG_TIME, lambda: "strake put" in cluster.cli("status", "--json").stdout)
    cluster.cut_off(cluster.primary())
    ids = put.communicate("saved", HANG_TIME)[0]
    assert put.returncode == 0
    assert cluster.get("part") == "saved"
    assert succeed(cluster.cli("outcome", ids)).startswith("committed")
    assert all(succeed(cluster.cli("outcome", one)) == "aborted" for one in ids.split()[:-1])


def test_a_full_standby_is_named_and_commits_go_on():
    cluster, disk = Cluster(), small_disk("200m")
    full = cluster.machines[2]
    full.folder = disk / "db"
    db = cluster.form().connect()
    cluster.switch_over("--to", "server-1")
    cluster.await_whole()
    logged = {machine: len(machine.log()) for machine in cluster.machines}
    fill(disk)
    problem = f"{full.name} is out of sync: its disk is full"
    deadline = time.monotonic() + HANG_TIME
    while problem not in (status := cluster.status())["problems"]:
        assert time.monotonic() < deadline, status
        try:
            make_objects(db, 1000, os.urandom(7000), file=os.urandom(8).hex())
        except strake.StorageFull:
            # That is right only if a stall has left it leading, or as the only standby.
            since = "".join(machine.log()[length:] for machine, length in logged.items())
            assert re.search("taking over|dropping server-[12]", since)
    cluster.put("part", "saved")
    assert "commits are refused" not in str(status) + full.fetch("/health")
    prepare_machine("mount", "-o", "remount,size=2g", disk)
    cluster.await_status(lambda status: not status["problems"])


def test_an_etcd_that_dies_is_replaced_and_one_that_hangs_is_reported():
    cluster = Cluster().form()
    cluster.put("part", "saved")
    primary, standby, _ = cluster.roles()
    hung = standby.await_etcd()
    os.kill(hung, signal.SIGSTOP)
    cluster.await_problem(f"{standby.name}'s etcd")
    cluster.await_status(lambda status: not status["can_lose_one"])
    os.kill(hung, signal.SIGKILL)
    assert within(HANG_TIME, lambda: standby.etcd() not in (None, hung))
    assert cluster.await_whole()["founding"] == 1
    primary.kill()
    assert cluster.get("part") == "saved"


def test_etcd_inherits_no_settings():
    os.environ.update(ETCD_NAME="default", ETCD_FORCE_NEW_CLUSTER="true")
    cluster = Cluster().form()
    assert len(cluster.await_whole()["etcd_voters"]) == 3


def test_a_primary_that_clients_cannot_reach_gives_way():
    cluster = Cluster()
    cluster.machines[0].flags = ["--listen", "127.0.0.1:0"]
    cluster.grow(cluster.begin())
    cluster.put("part", "saved")
    cluster.await_problem("server-1 is in trouble")
    cluster.await_status(lambda status: status["primary"] in ("server-2", "server-3"))
