"""The first member keeps its history if it restarts while a replaced joiner takes its copy."""

import time

from machines import Cluster

from harness import HANG_TIME, Fault, Server, cli, make_objects, require, within
from operating import stop_with_pages_stored


def test_nobody_else_was_ever_in_sync(trigger=True):
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    server = Server(folder=first.folder)
    make_objects(server.connect())
    stop_with_pages_stored(server)
    cluster.begin()
    cluster.put("part", "steel")
    joiner.enter("join", url=cluster.url)
    if trigger:
        joiner.empty()
        joiner.enter("replace", joiner.name, url=cluster.url)
    slow_disk = Fault("pause", "pages/images").begin()
    joiner.launcher = slow_disk.launcher
    joiner.start()
    require(within(HANG_TIME, lambda: "taking a copy" in joiner.log()), "a copy")
    first.stop()
    time.sleep(1)
    joiner.kill()
    slow_disk.end()
    joiner.start()
    first.start()
    time.sleep(3)
    cli("cluster", "vouch", first.folder)
    assert cluster.cli("get", "part", timeout=10).returncode == 0, cluster.status()["problems"]


def test_the_joiner_restarts(trigger=True):
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    server = Server(folder=first.folder)
    make_objects(server.connect())
    stop_with_pages_stored(server)
    cluster.begin()
    joiner.enter("join", url=cluster.url)
    if trigger:
        joiner.empty()
        joiner.enter("replace", joiner.name, url=cluster.url)
    slow_disk = Fault("pause", "pages/images").begin()
    joiner.launcher = slow_disk.launcher
    joiner.start()
    require(within(HANG_TIME, lambda: "taking a copy" in joiner.log()), "a copy")
    joiner.kill()
    slow_disk.end()
    joiner.start()
    time.sleep(8)
    cli("cluster", "vouch", first.folder)
    joined = within(15, lambda: time.sleep(0.5) or joiner.name in cluster.status()["in_sync"])
    assert joined, cluster.status()["problems"]
