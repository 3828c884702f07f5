"""The outcome of an id never changes, even if nobody was given that id."""

from harness import Server, make_objects, write


def expect_no_change(change):
    server = Server()
    [part] = make_objects(server.connect())
    ana, ben = server.connect(), server.connect()
    history, epoch, *numbers = ana.new_transaction_id().split("-")
    session, sequence = change(*(int(number, 16) for number in numbers))
    wrong = f"{history}-{epoch}-{session:x}-{sequence:x}"
    before = ana.outcome(wrong).outcome
    write(ben, part, b"new")
    after = ana.outcome(wrong).outcome
    assert after == before, f"it was {before!r}, and is now {after!r}"


def test_two_wrong_digits():
    expect_no_change(lambda session, sequence: (session + 1, sequence + 1))


def test_a_bare_count():
    expect_no_change(lambda session, _: (session + 1, (1 << 63) + 1))
