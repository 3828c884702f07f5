"""No call times out while a slow link is still carrying it, or its reply."""

import os
import time

import strake
from harness import Server, background, make_objects, read, write
from relay import Relay


def slow_client(way, rate, timeout, data=b"old"):
    server = Server()
    parts = make_objects(server.connect(), 2, data)
    relay = Relay(server)
    db = strake.connect(relay.url, timeout=timeout)
    relay.rate[way] = rate
    return db, parts


def test_watch_behind_a_save():
    db, (bolt, nut) = slow_client("up", 60_000, timeout=2)
    background(lambda: write(db, bolt, os.urandom(250_000)))
    time.sleep(0.7)
    db.watch(nut)


def test_short_timeout():
    db, (bolt, _) = slow_client("up", 4200, timeout=2)
    write(db, bolt, os.urandom(28_000))


def test_large_reply():
    db, (bolt, _) = slow_client("down", 20_000, timeout=2, data=os.urandom(200_000))
    read(db, bolt)
