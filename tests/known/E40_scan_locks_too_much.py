"""A scan in an update locks a few hundred keys on each side of its range at most."""

import time

from harness import Server


def test_after_a_split_gave_way():
    server = Server()
    a, b = server.connect(), server.connect()
    index = a.update(lambda tx: tx.create_index("numbers"))
    with a.begin() as in_the_way:
        in_the_way.lookup(index, "absent")
        b.update(lambda tx: [tx.bind(index, f"P-{key:05}", 1) for key in range(5000)])
        in_the_way.abort()
    time.sleep(1)  # For a retry of the split.
    with a.begin() as edit:
        for binding in edit.scan(index, prefix="P-00003"):
            edit.rebind(index, binding.key, 2)
        b.update(lambda tx: tx.bind(index, "P-04993a", 1))
