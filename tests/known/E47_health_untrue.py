"""/health says what is so."""

import socket

from harness import Fault, Server, make_objects, repeat, within, write


def test_stalled_disk_of_pages():
    stall = Fault("stall", "/db/pages/")
    server = Server(launcher=stall.launcher)
    db = server.connect()
    [part] = make_objects(db)
    stall.begin()
    repeat(write, db, part, bytes(500_000), pause=0.05)
    assert within(18, lambda: server.health() != "ok"), "health is ok after a stall of 18 s"


def test_idle_sockets():
    server = Server()
    idle = [socket.create_connection(("127.0.0.1", server.metrics_port())) for _ in range(40)]
    try:
        assert server.health() == "ok"
    except OSError as error:
        raise AssertionError(f"{len(idle)} idle sockets block /health: {error}") from None
