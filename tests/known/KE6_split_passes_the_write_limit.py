"""Keys that were bound within a transaction's limit are committed."""

import strake
from harness import HANG_TIME, MIB, Server, make_objects


def test_the_commit_splits_a_leaf():
    server = Server(memory="1GiB")
    db = server.connect(timeout=HANG_TIME)
    [part] = make_objects(db)
    index = db.update(lambda tx: tx.create_index("numbers"))
    tx, size = db.begin(), 64 * MIB
    tx.bind_many(index, {f"{n:01000}": part for n in range(600)})
    while size:
        try:
            tx.create(tx.file("parts"), bytes(size))
        except strake.LimitExceeded:
            size //= 2
    scanner = server.connect().begin()
    list(scanner.scan(index))  # A split in the background gives way to this.
    tx.commit()
