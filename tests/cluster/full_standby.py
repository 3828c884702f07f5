"""A standby whose disk is smaller than the others', and has been filled."""

import contextlib
import os

from machines import Cluster

import strake
from harness import MIB, make_objects, require, small_disk, write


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
    cluster.await_whole()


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
    require(small.name not in cluster.status()["in_sync"], "the standby to fill up")

    for kept in db.revisions():
        db.drop_revision(kept.revision)
    cluster.await_whole()
