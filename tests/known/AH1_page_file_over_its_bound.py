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


def rewrite_and_check(server, megabytes, per_commit, with_view):
    """Rewrites all objects in turn. Only what a view keeps may come on top of the bound."""
    db = server.connect(timeout=HANG_TIME)
    data = os.urandom(1 << 20)
    files = [make_objects(db, per_commit, data, f"f{n}") for n in range(megabytes // per_commit)]
    assert within(HANG_TIME, lambda: server.status()["store"]["cleaner_lag_bytes"] == 0)
    live = server.status()["store"]["live_bytes"]
    if with_view:
        view = server.connect().begin_view()
        view.share()
    for parts in files * 4:
        with db.begin() as tx:
            for part in parts:
                tx.write(part, data)
        size = (server.folder / "pages/images").stat().st_size
        bound = 1.5 * live + (live if with_view else 0)
        assert size <= bound, f"it is {size / live:.3f} times its live bytes"


def test_long_view():
    rewrite_and_check(Server(), 300, 4, with_view=True)


def test_large_saves():
    rewrite_and_check(Server(), 180, 90, with_view=False)
