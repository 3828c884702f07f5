"""One transaction id does not give away the next of its connection."""

from harness import Server


def test_by_counting():
    db = Server().connect()
    rest, _, last = db.new_transaction_id().rpartition("-")
    assert db.new_transaction_id() != f"{rest}-{int(last, 16) + 1:x}", "the ids are consecutive"
