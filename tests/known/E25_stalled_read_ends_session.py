"""A read waits for the server's disk, up to the timeout, and its session stays."""

import threading

from harness import Fault, Server, make_objects, read


def test_stall_of_9_seconds():
    stall = Fault("stall", "/db/pages/")
    server = Server(memory="16MiB", launcher=stall.launcher)
    parts = make_objects(server.connect(), 20_000, bytes(1800))
    server.stop()
    server.start()
    db = server.connect()
    claim = db.claim(parts[0])
    stall.begin()
    threading.Timer(9, stall.end).start()
    for part in parts[::1000]:
        read(db, part)
    assert claim.held(), "the client dropped its session, and its claim"
