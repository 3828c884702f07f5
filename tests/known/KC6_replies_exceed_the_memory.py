"""What readers of very full pages make the server hold is within --memory."""

import os

import strake
from harness import Server, background, make_objects, within
from operating import stop_with_pages_stored
from relay import Relay


def test_many_at_once():
    server = Server(memory="128MiB")
    db = server.connect(timeout=60)
    parts = make_objects(db, 30_000, b"")
    with db.begin() as tx:
        for part in parts:
            tx.write(part, os.urandom(2000))  # Replies that compress would take less memory.
    stop_with_pages_stored(server)
    server.start()
    relay = Relay(server, server.account("guest", "read-only"), backlog=1)
    connections = [strake.connect(relay.url, timeout=60) for _ in range(200)]
    relay.rate["down"] = 100_000  # So that their replies are all on the way at once.
    for one in connections:
        background(one.view, lambda view: view.prefetch(parts[:4000]))
    exceeded = within(30, lambda: server.peak_memory() >= 160)
    assert not exceeded, f"{server.peak_memory():.0f} MiB under a bound of 128"
