"""While the server reports no problem, its archive restores, even if a file of it has rotted."""

import os
from pathlib import Path

from harness import MIB, make_objects, within, write
from operating import archived, flip, restore, serve_instead


def test_in_an_earlier_file():
    server = archived()
    with server.connect() as db:
        [part] = make_objects(db)
        for _ in range(140):  # More than one file takes.
            write(db, part, os.urandom(2 * MIB))
    server.stop()
    flip(max(Path("archive").glob("*/*.log"), key=os.path.getsize), MIB)
    serve_instead(server, server.folder, *server.flags, "--scrub-days", "0.001")
    if not within(20, lambda: server.health() != "ok"):
        assert (done := restore("restored")).returncode == 0, done.stderr
