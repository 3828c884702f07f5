"""`changes` lists only what differs from the revision."""

from harness import MIB, Server, make_objects, write


def test_large_object_that_was_changed_back():
    db = Server().connect()
    [mesh] = make_objects(db, data=bytes(MIB))
    issued = db.create_revision("issued")
    write(db, mesh, b"1" * MIB)
    write(db, mesh, bytes(MIB))
    listed = db.view(lambda view: list(view.changes(issued)))
    assert not listed, listed
