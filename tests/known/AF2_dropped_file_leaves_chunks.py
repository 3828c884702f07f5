"""Dropping a file frees its large objects, even those whose stubs are on a damaged page."""

import os
from pathlib import Path

from harness import HANG_TIME, MIB, Server, make_objects, require, succeed, within

NEIGHBOUR = b"on the page of the stub"


def test_stub_was_lost():
    server = Server()
    db = server.connect()
    with db.begin() as tx:
        file = tx.create_file("parts")
        tx.create(file, NEIGHBOUR)
        tx.create(file, os.urandom(30 * MIB))
    images = server.folder / "pages/images"
    make_objects(db, 40, bytes(MIB), "padding")  # So that a restart replays none of the above.
    db.update(lambda tx: tx.drop_file("padding"))
    folded = within(HANG_TIME, lambda: server.status()["store"]["cleaner_lag_bytes"] == 0)
    server.stop()
    require(folded and NEIGHBOUR in images.read_bytes(), "the page to be written")
    images.write_bytes(images.read_bytes().replace(NEIGHBOUR, NEIGHBOUR.upper()))

    server.start()
    server.connect().update(lambda tx: tx.drop_file("parts"))
    succeed(server.cli("backup", "backup"))
    size = sum(file.stat().st_size for file in Path("backup").iterdir()) // MIB
    assert size < 10, f"with every file dropped, a backup takes {size} MiB"
