"""No use of the public calls makes the library break the protocol."""

from harness import Server, make_objects


def test_million_ids_in_one_find_many():
    db = Server().connect()
    [part] = make_objects(db)
    with db.begin() as tx:
        tx.find_many(range(part + 2, part + 2_400_000, 2))
