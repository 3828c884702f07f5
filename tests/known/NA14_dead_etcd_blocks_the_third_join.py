"""The third member can join after the etcd of the second, which is in sync, has died."""

import os
import signal
import time

from machines import Cluster

from harness import cli


def test_with_vouch_if_need_be(trigger=True):
    cluster = Cluster()
    first, second, third = cluster.machines
    cluster.begin()
    second.enter("join", url=cluster.url)
    second.start()
    cluster.await_status(lambda status: second.name in status["in_sync"])
    if trigger:
        os.kill(second.await_etcd(), signal.SIGKILL)
    time.sleep(12)
    vouched = cli("cluster", "vouch", first.folder)
    joined = cluster.cli("cluster", "join", third.folder, "--address", third.address, timeout=8)
    assert joined.returncode == 0, f"{vouched.stderr} {cluster.status()['problems']}"
