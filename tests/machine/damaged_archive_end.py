"""A restore says that it may be short if the newest record of the archive's end is unreadable."""

import os
from pathlib import Path

from harness import without_anchors
from operating import archived, expect_whole_or_warned, flip, put

BLOCK = 4096


def test_a_block_and_its_twin_with_a_power_cut():
    without_anchors()
    server = archived()
    server.stop()
    server.start()
    newest = max(Path("archive").glob("*/*.log"))
    forced = newest.stat().st_size
    put(server, "confirmed")
    server.kill()
    os.truncate(newest, forced)  # Only the tail had been forced.
    [end] = Path("archive").glob("*/*.end")
    for block in 0, 1:  # Either may be the newer.
        data = end.read_bytes()
        twins = [
            at + 20
            for at in range(0, len(data), BLOCK)
            if data[at:].startswith(data[block * BLOCK :][:BLOCK])
        ]
        flip(end, *twins)
        expect_whole_or_warned("confirmed", f"restored-{block}")
        flip(end, *twins)
