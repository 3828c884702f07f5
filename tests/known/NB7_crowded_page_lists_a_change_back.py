"""An object that was changed and changed back is not listed, however it has come to be stored."""

from harness import Server, make_objects, write


def test_after_its_neighbours_have_grown(size=2000):
    db = Server().connect()
    part, *neighbours = make_objects(db, 30)
    write(db, part, b"A" * 1500)
    db.create_revision("before")
    write(db, part, b"B")
    db.update(lambda tx: [tx.write(neighbour, bytes(size)) for neighbour in neighbours])
    write(db, part, b"A" * 1500)
    listed = db.view(lambda view: [change.object for change in view.changes("before")])
    assert part not in listed, "it is listed as changed, though it has the revision's bytes"
