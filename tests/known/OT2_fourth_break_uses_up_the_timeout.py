"""A request's timeout does not run while a slow link carries it, however often that breaks."""

import time

import strake
from harness import Server, background, make_objects, require
from relay import Relay

FAST = 1 << 30


def test_a_large_watch():
    def break_and_recover():
        for _ in range(4):
            time.sleep(3)
            relay.reset()
        relay.rate["up"] = FAST

    server = Server()
    parts = make_objects(server.connect(), 40_000)[::2]
    relay = Relay(server)
    db = strake.connect(relay.url, timeout=6)
    relay.rate["up"] = 4_000  # The request has about 40 KB.
    background(break_and_recover)
    db.watch(parts)
    require(relay.rate["up"] == FAST, "a request that outlasts all four breaks")
