"""Edits of one object finish, when they come more slowly than it can take them."""

import time

import strake
from harness import Server, background, make_objects, within
from relay import Relay


def test_writers_40_ms_away():
    server = Server()
    [counter] = make_objects(server.connect())
    far = Relay(server, delay=0.02)
    clients = [strake.connect(far.url) for _ in range(60)]
    finished = []

    def add_one(tx):
        tx.write(counter, b"%d" % (int(tx.read_for_update(counter)) + 1))

    def edit(db):
        db.update(add_one)
        finished.append(db)

    for db in clients:
        background(edit, db)
        time.sleep(1 / 23)
    # Each holds the object for one round trip, so all need 2.4 s.
    assert within(2.5, lambda: len(finished) == 60), f"{len(finished)} of 60 edits finished"
