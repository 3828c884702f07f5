"""An update is safe from being overruled for 30 ms from when it locks an object."""

import time

from harness import Server, make_objects, repeat


def test_after_long_holding_a_neighbour():
    server = Server()
    db = server.connect(timeout=8)
    counter, settings = make_objects(db, 2)

    def add_one(tx, pause=0.002):
        value = int(tx.read_for_update(counter))
        time.sleep(pause)
        tx.write(counter, b"%d" % (value + 1))

    def edit(tx):
        tx.read(settings)
        time.sleep(1)
        add_one(tx, pause=0)

    for _ in range(4):
        repeat(server.connect().update, add_one)
    db.update(edit)
