"""The outcome of an id never changes, even if the id has a wrong digit."""

import strake
from harness import Server, make_objects, write


def ask(db, wrong):
    try:
        return db.outcome(wrong).outcome
    except strake.Misuse:
        return None


def test_one_digit():
    db = Server().connect()
    [part] = make_objects(db)
    real = db.new_transaction_id()
    rest, _, last = real.rpartition("-")
    wrong = f"{rest}-{int(last, 16) ^ (1 << 37):x}"
    before = ask(db, wrong)
    db.update(lambda tx: tx.write(part, b"new"), id=real)
    assert (after := ask(db, wrong)) == before, f"it was {before}, and is now {after}"


def test_in_its_session():
    server = Server()
    [part] = make_objects(server.connect())
    ana, ben = server.connect(), server.connect()
    history, epoch, session, sequence = ana.new_transaction_id().split("-")
    wrong = f"{history}-{epoch}-{int(session, 16) + 1:x}-{sequence}"
    before = ask(ana, wrong)
    write(ben, part, b"new")
    assert (after := ask(ana, wrong)) == before, f"it was {before}, and is now {after}"
