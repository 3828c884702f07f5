"""Adds to many pages take few round trips."""

from harness import Server, make_objects


def test_on_a_new_connection():
    server = Server()
    totals = make_objects(server.connect(), 300, bytes(2000))
    db = server.connect()
    before = db.counters().round_trips
    db.update(lambda tx: [tx.add(total, 0, 7) for total in totals])
    assert (trips := db.counters().round_trips - before) <= 5, f"{trips} round trips"
