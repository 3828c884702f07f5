"""The outcome of an id never changes, even if the id has a wrong digit."""

import strake
from harness import Server, make_objects


def test_one_digit():
    def ask():
        try:
            return db.outcome(wrong).outcome
        except strake.Misuse:
            return None

    db = Server().connect()
    [part] = make_objects(db)
    real = db.new_transaction_id()
    rest, _, last = real.rpartition("-")
    wrong = f"{rest}-{int(last, 16) ^ (1 << 37):x}"
    before = ask()
    db.update(lambda tx: tx.write(part, b"new"), id=real)
    assert (after := ask()) == before, f"it was {before}, and is now {after}"
