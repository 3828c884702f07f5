"""A slow client hurts only itself."""

import statistics
import time

import strake
from harness import Server, make_objects, read, repeat, write
from relay import Relay


def test_saves_do_not_wait_for_it():
    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    far = Relay(server, server.account("guest", "read-only"), delay=0.15)
    repeat(read, strake.connect(far.url), part, pause=0.02)
    waits = []
    for _ in range(7):
        time.sleep(1.2)
        began = time.monotonic()
        write(db, part, b"saved")
        waits.append(time.monotonic() - began)
    median = statistics.median(waits)
    assert median < 0.25, f"the median save took {median:.2f} s, which is the guest's round trip"
