"""Saves go on while the first read of a bad sector has yet to fail."""

import os
from pathlib import Path

from harness import MIB, require, write
from stuck_sector import ColdServer, ids_in, sectors_of


def test_saves_while_the_cleaner_waits():
    server = ColdServer("stuck-sector")
    db = server.connect(timeout=10)
    parts = [part for i in range(16) for part in ids_in(db, f"filler {i}")]
    for part in parts:  # Or a page that a save needs would be in the bad sector.
        db.view(lambda view, part=part: view.size(part))
    # No save touches these parts, which compaction must move.
    server.fault.begin(
        line for i in range(16) for line in sectors_of(server, f"filler {i}, part 1")
    )
    for part in parts[::2] * 8:
        write(db, part, os.urandom(MIB))
    require(Path("stuck-sector.on.1").exists(), "the cleaner to read the disk")
