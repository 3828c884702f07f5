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
from operating import archived, part_in, put, restore


def move_the_log(*, stopped):
    disk = small_disk("20m")
    (disk / "archive").mkdir(mode=0o700)
    Path("archive").symlink_to(disk / "archive")
    server = archived()
    fill(disk)
    make_objects(server.connect(), 2, os.urandom(MIB))
    put(server, "confirmed")
    require(within(HANG_TIME, lambda: "is behind" in server.health()), "the archive to be behind")
    require(not within(3, server.process.poll), "an idle server")
    log = server.folder / "log"

    def move():
        succeed(attempt("cp", "-a", log, "moved"))
        shutil.rmtree(log)
        log.symlink_to(Path("moved").resolve())

    if stopped:
        server.stop()
        move()
    else:
        with server.frozen():
            move()
        server.stop()
    (disk / "filler").unlink()
    succeed(cli("adopt", server.folder, "--current"))
    server.start()
    put(server, "later")
    assert within(15, lambda: server.health() == "ok"), server.health()
    server.stop()
    done = restore("restored")
    assert done.returncode == 0, done.stderr
    assert part_in("restored") == "later"


def test_under_an_idle_server():
    move_the_log(stopped=False)
