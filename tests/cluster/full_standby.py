"""A standby whose disk is smaller than the others', and has been filled."""

import contextlib
import os

from machines import Cluster

import strake
from harness import MIB, make_objects, require, small_disk, within, write


def expect_return(cluster, seconds):
    assert within(seconds, lambda: cluster.status().get("can_lose_one")), cluster.status()


def test_it_returns_once_an_import_is_dropped():
    cluster = Cluster()
    small = cluster.machines[2]
    small.folder = small_disk("200m") / "db"
    db = cluster.form().connect()
    imported, batches = db.update(lambda tx: tx.create_file("import")), 0
    while batches < 70:
        with contextlib.suppress(strake.StorageFull):  # Until the other two go on without it.
            db.update(lambda tx: [tx.create(imported, os.urandom(2000)) for _ in range(2000)])
            batches += 1
    require(small.name not in cluster.status()["in_sync"], "the standby to fill up")
    db.update(lambda tx: tx.drop_file("import"))
    expect_return(cluster, 45)


def test_it_returns_once_revisions_are_dropped():
    cluster = Cluster()
    small = cluster.machines[2]
    small.folder = small_disk("200m") / "db"
    db = cluster.form().connect()
    [mesh] = make_objects(db)
    while (count := len(db.revisions())) < 40:
        with contextlib.suppress(strake.StorageFull):  # Until the other two go on without it.
            write(db, mesh, os.urandom(8 * MIB))
            db.create_revision(f"issue {count}")
    cluster.await_problem(f"{small.name} is out of sync: its disk is full")

    for kept in db.revisions():
        db.drop_revision(kept.revision)
    expect_return(cluster, 20)


def test_as_the_last_it_leaves_no_commit_unanswered():
    cluster = Cluster()
    cluster.machines[2].folder = small_disk("200m") / "db"
    db = cluster.form().connect(timeout=15)
    cluster.machines[1].stop()
    file, meshes = db.update(lambda tx: tx.create_file("meshes")), []
    for _ in range(150):
        try:
            meshes.append(db.update(lambda tx: tx.create(file, os.urandom(9_000_000))))
        except strake.StorageFull:
            with contextlib.suppress(strake.StorageFull):
                db.update(lambda tx: [tx.erase(last) for last in meshes[-1:]])
                del meshes[-1:]
