"""The first run of a distant update holds up no nearby writer of a page that keeps changing."""

import time

import strake
from harness import Server, make_objects, small_disk, write
from relay import Relay


def test_from_40_ms_away():
    def copy(tx):
        tx.write(note, tx.read(part))
        if len(waits) == turn:
            began = time.monotonic()
            write(near, part, b"1")
            waits.append(time.monotonic() - began)

    server = Server(folder=small_disk("400M") / "db")  # In memory, so that a force takes no time.
    near, far = server.connect(), strake.connect(Relay(server, delay=0.02).url)
    part, neighbour = make_objects(near, 2)
    [note] = make_objects(near, file="notes")
    waits = []
    for turn in range(3):
        for _ in range(3):
            for _ in range(2):
                write(near, neighbour, b"%d" % turn)
            far.update(lambda tx: tx.write(note, tx.read(part)))
        far.update(copy)
    assert min(waits) < 0.004, f"it waited {min(waits):.3f} s"
