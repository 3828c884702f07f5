"""An archive that is too slow is reported and left behind, and holds up no commit for long."""

import os
import time
from pathlib import Path

from harness import (
    HANG_TIME,
    MIB,
    Fault,
    Server,
    Stopwatch,
    make_objects,
    small_disk,
    within,
    write,
)
from operating import NOT_REQUIRED


def test_disk_smaller_than_the_archive_limit():
    archive = Path("archive").resolve()
    slow = Fault("slow-force", archive)
    server = Server(
        "--archive", archive, NOT_REQUIRED, folder=small_disk("200m") / "db", launcher=slow.launcher
    )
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


def test_a_commit_waits_for_it_for_0_8_s():
    archive = Path("archive").resolve()
    pause = Fault("pause", archive)
    server = Server("--archive", archive, NOT_REQUIRED, launcher=pause.launcher)
    db = server.connect(timeout=HANG_TIME)
    [part] = make_objects(db)
    waits = []

    def is_in_step():
        write(db, part, b"1")
        status = server.status()
        has_all = status["archive"]["commit"] == status["commit"]
        return has_all and "is behind" not in str(status["problems"])

    def goes_on_in_time():
        """A stall of the machine can only lengthen a wait, so one short one shows the bound."""
        assert within(HANG_TIME, is_in_step)
        pause.begin()
        began = time.monotonic()
        write(db, part, b"2")
        waits.append(time.monotonic() - began)
        pause.end()
        return 0.2 < waits[-1] < 0.9

    assert within(5 * HANG_TIME, goes_on_in_time), waits
    print(waits)
