"""A member that finds its journal damaged, as it checks a copy, rewrites it or says so."""

import time

from machines import Cluster

from harness import Server, make_objects, within
from operating import flip, stop_with_pages_stored


def test_at_the_first_join(trigger=True):
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    server = Server(folder=first.folder)
    make_objects(server.connect())
    stop_with_pages_stored(server)
    cluster.begin()
    cluster.put("part", "steel")
    for journal in first.folder.glob("state/journal*") if trigger else ():
        flip(journal, 20)
    joiner.enter("join", url=cluster.url)
    joiner.start()

    def copied_or_told():
        time.sleep(0.5)
        status = cluster.status()
        return joiner.name in status["in_sync"] or "journal" in str(status["problems"])

    assert within(25, copied_or_told), cluster.status()["problems"]
