"""On a disk with few reads, the cleaner's go first, so that checks cannot starve writers."""

import random
import time

from harness import MIB, Fault, Server, make_objects, repeat

CHECK = """
db = strake.connect(url, cache_bytes=1 << 20)
while True:
    db.view(lambda view: sum(1 for _ in view.scan(view.file("parts"))))
"""


def test_commits_beside_checks():
    few_reads = Fault("few-reads", "/db/pages/")
    server = Server(memory="32MiB", launcher=few_reads.launcher)
    db = server.connect(cache_bytes=256 * MIB)
    parts = make_objects(db, 30_000, bytes(1800))
    saves = []

    def edit(tx):
        for part in random.sample(parts, 20):
            tx.write(part, random.randbytes(1800))

    def saves_in(seconds):
        saves.clear()
        time.sleep(seconds)
        return len(saves)

    repeat(lambda: saves.append(db.update(edit)))
    few_reads.begin()
    saves_in(5)
    alone = saves_in(5)
    for _ in range(4):
        server.python(CHECK)
    saves_in(2)
    beside_checks = saves_in(5)
    assert beside_checks > alone / 2, f"{alone} saves alone, and {beside_checks} beside checks"
