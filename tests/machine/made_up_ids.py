"""An id that was never issued gets Misuse, and no verdict."""

import contextlib

import strake
from harness import Server, cli, make_objects, succeed, write


def expect_misuse(db, wrong):
    with contextlib.suppress(strake.Misuse):
        outcome = db.outcome(wrong).outcome
        raise AssertionError(f"{wrong} was never issued, and is called {outcome!r}")


def made_up_from(real):
    history, epoch, *numbers = real.split("-")
    session, sequence = (int(number, 16) for number in numbers)
    pairs = [(session + 1, sequence + 1), (session + 1, (1 << 63) + 1), (session + 1, sequence)]
    pairs += [(session, 1), *((session, sequence ^ (1 << bit)) for bit in range(64))]
    return [f"{history}-{epoch}-{session:x}-{sequence:x}" for session, sequence in pairs]


def test_before_and_after_a_neighbour_commits():
    server = Server()
    [part] = make_objects(server.connect())
    ana, ben = server.connect(), server.connect()
    for wrong in made_up_from(ana.new_transaction_id()):
        expect_misuse(ana, wrong)
        write(ben, part, b"new")
        expect_misuse(ana, wrong)


def test_after_a_restart_and_a_rekey():
    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    saved, unused = db.new_transaction_id(), db.new_transaction_id()
    db.update(lambda tx: tx.write(part, b"new"), id=saved)
    for rekey in (False, True):
        server.stop()
        if rekey:
            succeed(cli("rekey", server.folder))
        server.start()
        db = strake.connect(succeed(cli("url", server.folder)).strip())
        assert db.outcome(saved).outcome == strake.Outcome.committed
        assert db.outcome(unused).outcome == strake.Outcome.aborted
        for wrong in made_up_from(saved):
            expect_misuse(db, wrong)


def test_of_an_earlier_form_never_change_a_verdict():
    """Such an id cannot be checked in a run that ended before this release's first commit."""

    def answer(wrong):
        try:
            return server.connect().outcome(wrong).outcome
        except strake.Misuse:
            return None

    server = Server()
    history, epoch, session, _ = server.connect().new_transaction_id().split("-")
    ids = [f"{history}-{epoch}-{session}-{sequence:x}" for sequence in (1, 2, (1 << 63) + 1)]
    assert [answer(wrong) for wrong in ids] == [None] * len(ids)
    for run in range(3):
        server.stop()
        server.start()
        assert {answer(wrong) for wrong in ids} == {strake.Outcome.aborted}
        make_objects(server.connect(), file=f"run {run}")
        assert {answer(wrong) for wrong in ids} == {strake.Outcome.aborted}
