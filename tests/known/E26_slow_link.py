"""A link that keeps moving keeps its session, in both directions."""

import os

import strake
from harness import Server, background, make_objects, read, within, write
from relay import Relay


def keeps_its_session(way, rate, transfer):
    server = Server()
    [drawing] = make_objects(server.connect(), data=os.urandom(600_000))
    relay = Relay(server)
    relay.rate[way] = rate
    db = strake.connect(relay.url, timeout=60)
    thread = background(transfer, db, drawing)
    within(25, lambda: db.counters().sessions > 1 or not thread.is_alive())
    assert db.counters().sessions == 1, "it lost its session"


def test_read_at_400_kbit():
    keeps_its_session("down", 50_000, read)


def test_save_at_200_kbit():
    keeps_its_session("up", 25_000, lambda db, drawing: write(db, drawing, os.urandom(300_000)))
