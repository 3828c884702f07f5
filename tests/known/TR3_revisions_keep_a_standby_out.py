"""A standby whose disk revisions have filled comes back once they are dropped."""

import contextlib
import os

from machines import Cluster

import strake
from harness import MIB, make_objects, require, small_disk, within, write


def test_after_they_are_dropped():
    cluster = Cluster()
    small = cluster.machines[2]
    small.folder = small_disk("200m") / "db"
    db = cluster.form().connect()
    [mesh] = make_objects(db)
    while (count := len(db.revisions())) < 40:
        with contextlib.suppress(strake.StorageFull):  # Until the other two go on without it.
            write(db, mesh, os.urandom(8 * MIB))
            db.create_revision(f"issue {count}")
    full = f"{small.name} is out of sync: its disk is full"
    require(within(20, lambda: full in cluster.status()["problems"]), "the standby to fill up")

    for kept in db.revisions():
        db.drop_revision(kept.revision)
    assert within(20, lambda: cluster.status().get("can_lose_one")), cluster.status()["problems"]
