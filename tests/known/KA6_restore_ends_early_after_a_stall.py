"""A restore does not pass for whole if commits were confirmed while the archive had no room."""

import os

from harness import MIB, fill, make_objects, mount, require, within
from operating import archived, expect_whole_or_warned, put


def test_full_disk():
    disk = mount("archive", "-t", "tmpfs", "-o", "size=64m", "small")
    server = archived()
    fill(disk)
    make_objects(server.connect(), data=os.urandom(8 * MIB))
    require(within(10, lambda: "is stuck" in server.health()), "the archive to be stuck")
    put(server, "confirmed")
    server.kill()
    (disk / "filler").unlink()
    expect_whole_or_warned("confirmed")
