"""A restore does not pass for whole after a member with another archive took over under load."""

from pathlib import Path

from machines import Cluster

from harness import HANG_TIME, make_objects, repeat, require, succeed, within, write
from operating import part_in, restore


def busy_cluster(standbys_archive="archve"):
    cluster = Cluster()
    first, *standbys = cluster.machines
    first.flags = ["--archive", Path("archive").resolve()]
    for standby in standbys:
        standby.flags = ["--archive", Path(standbys_archive).resolve()]
    cluster.grow(cluster.begin()).put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    db = cluster.connect()
    for part in make_objects(db, 8):
        repeat(write, db, part, b"edited")
    busy = within(HANG_TIME, lambda: any(m["commit"] > 500 for m in cluster.status()["members"]))
    require(busy and cluster.primary() is first, "a busy first member")
    return cluster, first


def expect_whole_or_refused(cluster):
    for machine in cluster.machines:
        machine.kill()
    if (done := restore("restored")).returncode == 0:
        assert (found := part_in("restored")) == "confirmed", f"{found!r}, exit 0: {done.stderr}"


def test_after_a_pause():
    cluster, first = busy_cluster()
    with first.frozen():
        cluster.put("part", "confirmed")
    print(cluster.await_whole()["problems"])
    expect_whole_or_refused(cluster)


def test_after_a_crash():
    cluster, first = busy_cluster()
    first.kill()
    cluster.put("part", "confirmed")
    expect_whole_or_refused(cluster)
