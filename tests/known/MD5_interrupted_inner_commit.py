"""An interruption of an inner update's commit has an `OutcomeUnknown` as its cause."""

import contextlib

import strake
from harness import Server, make_objects, require
from server import signal_at_first_wait


def test_outside_the_outer_update():
    def give_up(*_):
        raise TimeoutError

    def inner(tx):
        tx.write(part, b"inner")
        server.freeze()
        stack.enter_context(signal_at_first_wait(give_up))

    server = Server()
    db, cause = server.connect(), None
    [part] = make_objects(db)
    try:
        with contextlib.ExitStack() as stack:
            db.update(lambda _: db.update(inner))
    except TimeoutError as interruption:
        cause = interruption.__cause__
    require(cause, "the commit to be sent")
    assert isinstance(cause, strake.OutcomeUnknown), repr(cause)
