"""While the server reports no problem, its archive restores, even if its newest file has rotted."""

import os
from pathlib import Path

from harness import MIB, make_objects, within, write
from operating import archived, flip, put, restore


def test_while_it_runs(places=(MIB,)):
    server = archived()
    with server.connect() as db:
        [part] = make_objects(db)
        for _ in range(30):  # More than the tail keeps.
            write(db, part, os.urandom(2 * MIB))
    flip(max(Path("archive").glob("*/*.log")), *places)
    put(server, "confirmed")
    if not within(20, lambda: "damaged" in server.health()):
        server.kill()
        assert (done := restore("restored")).returncode == 0, done.stderr
