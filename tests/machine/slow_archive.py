"""An archive that is too slow is reported and left behind, and holds up no commit for long."""

import os
from pathlib import Path

from harness import HANG_TIME, MIB, Fault, Server, Stopwatch, make_objects, small_disk, write


def test_disk_smaller_than_the_archive_limit():
    archive = Path("archive").resolve()
    slow = Fault("slow-force", archive)
    server = Server("--archive", archive, folder=small_disk("200m") / "db", launcher=slow.launcher)
    db = server.connect(timeout=HANG_TIME)
    parts = make_objects(db, 10, bytes(MIB))
    slow.begin()
    waits, watch = [], Stopwatch()
    for turn in range(400):
        began = watch.seconds
        write(db, parts[turn % 10], os.urandom(MIB))
        if (waited := watch.seconds - began) > 1.5:
            waits.append(round(waited, 1))
        assert len(waits) < 3, f"commits waited {waits} s, and health is {server.health()}"
