"""What is within docs/limits.md is not refused."""

from harness import Server, make_objects


def test_neighbours_are_few_runs_of_locks():
    db = Server(memory="4GiB").connect()
    parts = make_objects(db, 900_000, b"revision")
    with db.begin() as tx:
        # It widens its run on every page by one object, and then the server hears of that.
        for first in range(500):
            for part in parts[first::500]:
                tx.write(part, b"REVISION")
            db.status_json()
