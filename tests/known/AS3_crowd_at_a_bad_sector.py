"""Scans and saves go on while the first read of a bad sector has yet to fail."""

import os
from pathlib import Path

from harness import MIB, require, write
from stuck_sector import ColdServer


def ids_in(db, file):
    return db.view(lambda view: [part.id for part in view.scan(view.file(file))])


def test_other_scan():
    server = ColdServer("stuck-sector")
    server.gather_a_crowd(["hot 0"] * 64, stuck=1, ask=ids_in)
    found = ids_in(server.connect(timeout=5), "other")
    assert found[0] == server.other and len(found) == len(set(found)) == 4


def test_saves_while_compaction_waits():
    server = ColdServer("stuck-sector")
    db = server.connect(timeout=10)
    parts = [part for i in range(16) for part in ids_in(db, f"filler {i}")]
    server.stop()
    server.start()
    db = server.connect(timeout=10)
    server.fault.begin()
    for part in parts[::2] * 8:
        write(db, part, os.urandom(MIB))
    require(Path("stuck-sector.on.1").exists(), "compaction to read the disk")
