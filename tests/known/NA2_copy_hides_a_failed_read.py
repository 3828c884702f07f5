"""A read that fails in passing during a copy leaves no hole in the new members."""

import os

from machines import Cluster

from harness import HANG_TIME, Fault, Server, cli, make_objects, places_of, read, require, within
from operating import stop_with_pages_stored


def test_after_the_sources_check(trigger=True):
    cluster = Cluster()
    first, *joiners = cluster.machines
    server = Server(folder=first.folder)
    with server.connect() as db:
        for number in range(4):
            make_objects(db, 10000, os.urandom(1500), f"ballast {number}")
        [keel] = make_objects(db, data=b"the keel")
    stop_with_pages_stored(server)
    sector, slow_disk = Fault("bad-sectors", "pages/images"), Fault("pause", "pages/images")
    first.launcher = sector.launcher
    cluster.begin()
    slow_disk.begin()  # Stands in for the hours that a large copy takes.
    for joiner in joiners:
        joiner.enter("join", url=cluster.url)
        joiner.launcher = slow_disk.launcher
        joiner.start()
    copying = within(HANG_TIME, lambda: all("taking a copy" in one.log() for one in joiners))
    require(copying, "two copies")
    sector.begin(f"{place} the keel" for place in places_of(server, b"the keel") if trigger)
    slow_disk.end()
    within(15, lambda: cluster.status().get("can_lose_one"))
    sector.end()
    cluster.await_status(lambda status: status.get("can_lose_one") and not status["problems"])
    with cluster.connect() as db:
        require(read(db, keel) == b"the keel", "the first member's disk to read again")
    db = cluster.connect()
    first.kill()
    assert read(db, keel) == b"the keel"


def test_the_sources_page_file_was_removed(trigger=True):
    cluster = Cluster()
    server = Server(folder=cluster.machines[0].folder)
    make_objects(server.connect())
    stop_with_pages_stored(server)
    _, source, lost = cluster.form().roles()
    if trigger:
        (source.folder / "pages/images").unlink()
    lost.kill()
    lost.empty()
    lost.enter("replace", lost.name, url=cluster.url)
    lost.start()
    if within(20, lambda: lost.name in cluster.status()["in_sync"]):
        lost.stop()
        checked = cli("verify", lost.folder)
        assert checked.returncode == 0, f"it counts as in sync, but {checked.stderr}"
