"""A standby whose disk an import has filled comes back once that is dropped."""

import contextlib
import os

from machines import Cluster

import strake
from harness import HANG_TIME, require, small_disk, within


def test_after_it_is_dropped():
    cluster = Cluster()
    small = cluster.machines[2]
    small.folder = small_disk("200m") / "db"
    db = cluster.form().connect()
    imported, batches = db.update(lambda tx: tx.create_file("import")), []

    def import_more():
        with contextlib.suppress(strake.StorageFull):  # Until the other two go on without it.
            batches.append(
                db.update(lambda tx: [tx.create(imported, os.urandom(2000)) for _ in range(2000)])
            )
        return len(batches) == 70

    require(within(HANG_TIME, import_more), "the import to end")
    require(small.name not in cluster.status()["in_sync"], "the standby to fill up")
    db.update(lambda tx: tx.drop_file("import"))
    assert within(45, lambda: cluster.status().get("can_lose_one")), cluster.status()["problems"]
