"""An update is safe for 30 ms after a read, even one from its cache."""

import time

import strake
from harness import Server, make_objects, write


def test_of_a_page_that_others_write():
    server = Server()
    ana, ben = server.connect(), server.connect()
    part, neighbour = make_objects(ben, 2)
    for turn in range(40):
        [note] = make_objects(ben, file=str(turn))
        write(ben, neighbour, b"%d" % turn)
        for _ in range(10):
            ana.update(lambda tx: tx.read(part))
        tx = ana.begin()
        tx.read(note)
        began = time.monotonic()
        tx.write(note, tx.read(part))
        write(ben, part, b"%d" % turn)
        try:
            tx.commit()
        except strake.Conflict:
            assert time.monotonic() - began >= 0.03, "it lost within its grace"
