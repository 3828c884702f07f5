"""NG5: an upload serves one commit, though one update carries it and another sends it ahead."""

import contextlib

import strake
from harness import Server, read

SIZE = 900_000


def test_beside_128_mib_of_others():
    def upload():
        made = db.upload()
        made.append(bytes(SIZE))
        return made

    db = Server(memory="1GiB").connect()
    few, many = (db.update(lambda tx, name=name: tx.create_file(name)) for name in "ab")
    shared, first, second = upload(), db.begin(), db.begin()
    made = [first.create(few, shared)]
    for _ in range(155):
        second.create(many, upload())
    with contextlib.suppress(strake.NotFound, strake.Misuse):
        made.append(second.create(many, shared))
    for tx in first, second:
        with contextlib.suppress(strake.NotFound, strake.Conflict):
            tx.commit()
    assert sum(read(db, one) is not None for one in made) == 1, "it did not serve just one commit"
