"""Two conflicts that the promises rule out."""

import time

from harness import Server, make_objects, write


def test_overruled_read_for_update_reads_on():
    server = Server()
    a, b = server.connect(), server.connect()
    [x], [y] = make_objects(a, file="x"), make_objects(a, file="y")
    tx = a.begin()
    tx.read_for_update(x)
    write(b, x, b"new")
    a.status_json()  # A hears that it was overruled.
    assert (tx.read(y), tx.read(x)) == (b"0", b"0")


def test_create_at_after_an_aborted_one():
    db = Server().connect()
    file = db.update(lambda tx: tx.create_file("parts"))
    for _ in range(10):
        reserved = db.update(lambda tx: tx.reserve(file, 10))
        with db.begin() as tx:
            tx.create_at(reserved, b"undone")
            time.sleep(0.12)  # The server hears of it.
            tx.abort()
        with db.begin() as tx:
            tx.create_at(reserved, b"kept")
