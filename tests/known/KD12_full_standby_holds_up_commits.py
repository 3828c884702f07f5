"""When the last standby is full, commits are refused, and none is left unanswered."""

import contextlib
import os

from machines import Cluster

import strake
from harness import small_disk


def test_large_objects_come_and_go():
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
