"""On a full disk a file can be checked in, so that it can be dropped, from any connection."""

import contextlib
import os

import strake
from harness import MIB, Server, fill, make_objects, small_disk


def test_from_a_later_connection(control=False):
    disk = small_disk("400M")
    server = Server(folder=disk / "db")
    db = server.connect()
    make_objects(db)
    file = db.view(lambda view: view.file("parts"))
    number = db.check_out(files=file)
    fill(disk)
    for data in os.urandom(MIB), b"x":
        with contextlib.suppress(strake.StorageFull):
            for _ in range(1000):
                db.update(lambda tx, data=data: tx.create(file, data))
    (db if control else server.connect()).check_in(number)
