"""Pages near their limit of 4 MiB stay usable."""

import contextlib
import random

import strake
from harness import Server, make_objects


def spill(db, pages):
    """Fills pages by concurrent edits, and returns the objects of each."""

    def reserve_near(tx, first):
        ids = []
        for _ in range(172 * 15):
            ids.append(tx.create_near(first, b""))
            tx.erase(ids[-1])
        return ids

    firsts = {part >> 32: part for part in make_objects(db, 4 * pages, bytes(1800))}.values()
    ids = [db.update(lambda tx, first=first: reserve_near(tx, first)) for first in firsts]
    edits = [db.begin() for _ in range(171)]
    for number, tx in enumerate(edits):
        for page in ids:
            for part in page[number * 15 : number * 15 + 15]:
                tx.create_at(part, bytes(1600))
    for tx in edits:
        tx.commit()
    return ids


def test_shrinking_objects_of_a_full_page():
    db = Server().connect()
    [parts] = spill(db, 1)
    db.update(lambda tx: [tx.write(part, bytes(1500)) for part in parts[:100]])


def test_binding_into_a_full_leaf():
    db = Server().connect()
    index = db.update(lambda tx: tx.create_index("parts"))
    dice = random.Random(1)  # With these, no two keys have the same hash.

    def bind(tx):
        tx.bind(index, b"vessel/block 12/".ljust(92, b"-") + dice.randbytes(8), 1)

    counts = [1900] * 17 + [1024, 1024, 512, 256, 128, 64, 32, 16, 8, 4, 2, 1, 1]
    imports = [db.begin() for _ in counts]
    for tx, count in zip(imports, counts, strict=True):
        for _ in range(count):
            bind(tx)
    for tx in imports:
        with contextlib.suppress(strake.LimitExceeded):
            tx.commit()
    db.update(bind)
