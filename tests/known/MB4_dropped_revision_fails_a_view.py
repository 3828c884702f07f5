"""Dropping a revision does not fail a view of the present that is being compared with it."""

import contextlib

import strake
from harness import Server, make_objects


def test_between_steps():
    db = Server().connect()
    issued = db.create_revision("issued")
    [part] = make_objects(db)
    with db.view() as view:
        changes = view.changes(issued)
        db.drop_revision(issued)
        with contextlib.suppress(strake.NotFound):
            list(changes)
        assert view.read(part) == b"0"
