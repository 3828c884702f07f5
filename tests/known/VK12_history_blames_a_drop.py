"""A drop is in the history only of the objects that it erased."""

from harness import Server, make_objects, require


def test_an_object_that_was_erased_earlier():
    server = Server()
    db = server.connect()
    erased, _, last = make_objects(db, 3)
    db.update(lambda tx: tx.erase(erased), label="erase")
    db.update(lambda tx: tx.drop_file("parts"), label="drop")

    def last_change(object_id):
        return db.history(object_id).entries[0].label

    require(last_change(last) == "drop", "the drop to be listed")
    assert last_change(erased) == "erase"
