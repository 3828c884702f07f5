"""A check keeps a fair part of its speed while editors keep the cleaner busy on a fast disk."""

import time

from harness import HANG_TIME, Server, make_objects, within

EDITOR = """
import random
db = strake.connect(url)
parts = db.view(lambda view: [part.id for part in view.scan(view.file(sys.argv[1]))])
while True:
    db.update(lambda tx: [tx.write(id, os.urandom(1500)) for id in random.sample(parts, 500)])
"""


def test_beside_a_busy_cleaner():
    server = Server(memory="128MiB")
    db = server.connect()
    for name in range(8):
        make_objects(db, 25_000, bytes(1500), str(name))

    def check():
        began = time.monotonic()
        with server.connect(timeout=HANG_TIME).view() as view:
            for name in range(8):
                assert sum(1 for _ in view.scan(view.file(str(name)))) == 25_000
        return time.monotonic() - began

    alone = check()
    commit = server.status()["commit"]
    editors = [server.python(EDITOR, name) for name in range(6)]
    assert within(HANG_TIME, lambda: server.status()["commit"] > commit + 300)
    beside = check()
    for editor in editors:
        editor.kill()
    assert beside < 4 * alone, f"the check took {beside:.1f} s, and {alone:.1f} s alone"
