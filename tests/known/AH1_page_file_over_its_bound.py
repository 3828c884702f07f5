"""Under lasting overload the page file stays within 1.5 times its live bytes."""

import os

from harness import HANG_TIME, Server, make_objects, within

PATCH_FOR_EVER = """
import random
db = strake.connect(url, timeout=120, cache_bytes=400 << 20)
parts = db.view(lambda view: [part.id for part in view.scan(view.file(sys.argv[1]))])
while True:
    with db.begin() as tx:
        for part in random.sample(parts, 300):
            tx.patch(part, random.randrange(1400), os.urandom(64))
"""


def test_scattered_patches():
    server = Server()
    db = server.connect(timeout=HANG_TIME)
    for name in "abcdefgh":
        make_objects(db, 25_000, os.urandom(1500), name)
    for name in "abcdefgh":
        server.python(PATCH_FOR_EVER, name)

    def ratio():
        size = (server.folder / "pages/images").stat().st_size
        return size / server.status()["store"]["live_bytes"]

    assert not within(20, lambda: ratio() > 1.5), f"it is {ratio():.3f} times its live bytes"
