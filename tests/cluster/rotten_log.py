"""In a cluster, a view outlasts rot in the log that holds its old versions."""

import contextlib
import re

from machines import Cluster

from harness import make_objects
from operating import flip


def test_on_the_primary():
    cluster = Cluster().form()
    db, runs = cluster.connect(), []
    files = [make_objects(db, 500, bytes(1500), str(name)) for name in range(300)]

    def rewrite(some, text):
        for parts in some:
            with db.begin() as tx:
                for part in parts:
                    tx.write(part, text.ljust(1500))

    def check(view):
        runs.append(view.share())
        if len(runs) == 1:
            rewrite(files[:200:-1], b"later")
            for segment in cluster.primary().folder.glob("log/segment-*"):
                with contextlib.suppress(FileNotFoundError):
                    seen = re.finditer(b"what the view sees", segment.read_bytes())
                    flip(segment, *[found.end() for found in seen][-150:])
        for parts in files:
            view.read_many(parts[::20])

    rewrite(files, b"what the view sees")
    cluster.connect().view(check)
