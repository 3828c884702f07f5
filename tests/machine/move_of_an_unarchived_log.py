"""An archive that is behind catches up after a move of `log` that left nothing out."""

import os
import shutil
from pathlib import Path

from harness import (
    HANG_TIME,
    MIB,
    attempt,
    cli,
    fill,
    make_objects,
    require,
    small_disk,
    succeed,
    within,
)
from operating import NOT_REQUIRED, archived, part_in, put, restore


def stop_after_a_move(after_the_copy=None):
    disk = small_disk("20m")
    (disk / "archive").mkdir(mode=0o700)
    Path("archive").symlink_to(disk / "archive")
    server = archived(NOT_REQUIRED)
    fill(disk)
    make_objects(server.connect(), 2, os.urandom(MIB))
    put(server, "confirmed")
    require(within(HANG_TIME, lambda: "is behind" in server.health()), "the archive to be behind")
    log = server.folder / "log"
    with server.frozen():
        succeed(attempt("cp", "-a", log, "moved"))
        if not after_the_copy:  # So that nothing is logged in between.
            shutil.rmtree(log)
    if after_the_copy:
        after_the_copy(server)
        with server.frozen():
            shutil.rmtree(log)
    log.symlink_to(Path("moved").resolve())
    server.stop()
    (disk / "filler").unlink()
    succeed(cli("adopt", server.folder, "--current"))
    return server


def test_under_an_idle_server():
    server = stop_after_a_move()
    server.start()
    put(server, "later")
    assert within(HANG_TIME, lambda: server.health() == "ok"), server.health()
    server.stop()
    succeed(cli("verify", server.folder))
    done = restore("restored")
    assert done.returncode == 0, done.stderr
    assert part_in("restored") == "later"


def test_a_copy_that_lacks_a_commit_leaves_a_gap_and_loses_nothing():
    server = stop_after_a_move(lambda server: put(server, "not in the copy"))
    server.start()
    assert succeed(server.cli("get", "part")) == "not in the copy"
    put(server, "later")
    assert within(HANG_TIME, lambda: "has a gap" in server.health()), server.health()
