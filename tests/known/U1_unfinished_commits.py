"""A client that never finishes its commits hurts only itself."""

import contextlib

import wire
from harness import Server, make_objects, repeat, write


def test_four_of_the_largest():
    server = Server(memory="2GiB")
    db = server.connect(timeout=4)
    [part] = make_objects(db)
    pages = sorted({made >> 32 for made in make_objects(db, 8192, bytes(1800), "large")})[:2048]
    hoarder = wire.Wire(server.url)
    with contextlib.suppress(OSError):
        for key in range(1, 5):
            hoarder.call(begun=[wire.begun(key)])
            for page in pages:
                hoarder.call(wire.upload(key, wire.put(page << 32, bytes(65_520))))
        repeat(hoarder.call, pause=1)
    write(db, part, b"saved")
