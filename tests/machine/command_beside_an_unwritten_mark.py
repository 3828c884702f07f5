"""`strake user` does not erase the mark of an archive that was full before it had one."""

import os
from pathlib import Path

from harness import HANG_TIME, MIB, cli, fill, make_objects, mount, require, within, without_anchors
from operating import NOT_REQUIRED, archived, part_in, put, restore


def restore_after(command):
    disk = mount("archive", "-t", "tmpfs", "-o", "size=110m", "small")
    server = archived(NOT_REQUIRED)
    server.stop()
    for mark in Path("archive").glob("*/*.ahead"):
        mark.unlink()  # As 0.3.0 would have left it.
    fill(disk)
    server.start()
    make_objects(server.connect(), 4, os.urandom(MIB))
    require(within(HANG_TIME, lambda: "stuck" in server.health()), "a full archive")
    put(server, "confirmed")
    server.stop()
    filler = disk / "filler"
    os.truncate(filler, filler.stat().st_size - MIB)  # Too little to catch up.
    command(server)
    done = restore("restored")
    if done.returncode == 0:
        assert (found := part_in("restored")) == "confirmed", f"exit 0, {found!r}: {done.stderr}"


def test_of_a_stopped_server():
    without_anchors()
    restore_after(lambda server: cli("user", "add", server.folder, "ann", "--role", "read-only"))


def test_with_no_command():
    without_anchors()
    restore_after(lambda _: None)
