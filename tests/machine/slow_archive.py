"""An archive that is too slow is reported and left behind, and holds up no commit for long."""

import os
import time
from pathlib import Path

from harness import MIB, Fault, Server, make_objects, small_disk, write


def test_disk_smaller_than_the_archive_limit():
    archive = Path("archive").resolve()
    slow = Fault("slow-force", archive)
    server = Server("--archive", archive, folder=small_disk("200m") / "db", launcher=slow.launcher)
    db = server.connect()
    parts = make_objects(db, 10, bytes(MIB))
    slow.begin()
    waits = []
    for turn in range(400):
        began = time.monotonic()
        write(db, parts[turn % 10], os.urandom(MIB))
        if (waited := time.monotonic() - began) > 1.5:
            waits.append(round(waited, 1))
        assert len(waits) < 3, f"commits waited {waits} s, and health is {server.health()}"
