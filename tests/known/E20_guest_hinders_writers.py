"""Whatever a read-only account says of itself, it costs writers nothing."""

import contextlib
import itertools
import time

import wire
from harness import Server, background, make_objects, write


def guest_of(server):
    return wire.Wire(server.account("guest", "read-only"))


def test_reads_that_it_never_made():
    server = Server()
    db = server.connect(timeout=5)
    [part] = make_objects(db)
    guest = guest_of(server)

    def pretend():
        for key in itertools.count(1):
            guest.call()
            guest.call(begun=[wire.begun(key, 5)], progress=[wire.progress(key, read=[part])])
            time.sleep(0.2)

    background(pretend)
    time.sleep(0.5)
    write(db, part, b"saved")


def test_ids_that_it_adopts():
    server = Server()
    db = server.connect()
    file = db.update(lambda tx: tx.create_file("parts"))
    with db.begin() as tx:
        part = tx.create(file, b"new")
        with contextlib.suppress(OSError):
            guest_of(server).call(
                begun=[wire.begun(1)], progress=[wire.progress(1, adopted=[part])]
            )


def test_empty_commits():
    server = Server()
    guest, before = guest_of(server), server.status()["commit"]
    with contextlib.suppress(OSError):
        for key in range(1, 101):
            guest.call(wire.commit(key, 1000 - 2 * key), begun=[wire.begun(key)])
    taken = server.status()["commit"] - before
    assert taken == 0, f"it put {taken} commits in the log"
