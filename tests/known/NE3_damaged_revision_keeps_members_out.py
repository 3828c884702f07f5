"""A page that only a revision has lost does not keep the sound present on one disk."""

import time

from machines import Cluster

from harness import Server, make_objects, replace_stored, within
from operating import stop_with_pages_stored


def test_after_it_was_erased(trigger=True):
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    server = Server(folder=first.folder)
    make_objects(db := server.connect(), data=b"the keel")
    db.create_revision("issue 1")
    stop_with_pages_stored(server)
    if trigger:
        replace_stored(server, b"the keel", b"THE KEEL")
    cluster.begin()
    cluster.cli("lost", "--erase")
    joiner.enter("join", url=cluster.url)
    joiner.start()
    joined = within(30, lambda: time.sleep(0.5) or joiner.name in cluster.status()["in_sync"])
    assert joined, cluster.status()["problems"]
