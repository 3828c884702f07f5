"""A restore does not pass for whole if the archive's disk was full before it had a mark."""

import os
from pathlib import Path

from harness import HANG_TIME, MIB, fill, make_objects, mount, require, within, without_anchors
from operating import NOT_REQUIRED, archived, expect_whole_or_warned, put


def test_after_an_upgrade():
    without_anchors()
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
    expect_whole_or_warned("confirmed")
