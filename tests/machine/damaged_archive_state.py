"""A restore does not pass for whole after a damaged `archive-state` has stopped the archive."""

import time

from harness import without_anchors
from operating import NOT_REQUIRED, archived, expect_whole_or_warned, put


def test_though_the_archive_is_sound(damaged=True):
    without_anchors()
    server = archived(NOT_REQUIRED)
    server.stop()
    if damaged:
        state = server.folder / "archive-state"
        state.write_bytes(b"x" * state.stat().st_size)
    server.start()
    put(server, "confirmed")
    time.sleep(3)
    server.kill()
    expect_whole_or_warned("confirmed")
