"""Standbys that were dropped as slow still carry the cluster once its primary dies."""

import contextlib
import threading
import time

from machines import Cluster, Counting

from harness import background


@contextlib.contextmanager
def stuttering(machine):
    def stutter():
        while not over.wait(0.01):
            with machine.frozen():
                time.sleep(0.06)

    over = threading.Event()
    thread = background(stutter)
    yield
    over.set()
    thread.join()


def is_dropped(cluster, standby):
    """Waits for that, unless it takes over first."""
    status = cluster.await_status(
        lambda it: it["primary"] and standby.name not in set(it["in_sync"]) - {it["primary"]}
    )
    return status["primary"] != standby.name


def test_each_in_turn_and_the_last_while_it_is_out():
    cluster = Cluster().form()
    counting = Counting(cluster.url)
    drops = 0
    while drops < 3:
        standby = cluster.roles()[1 + drops % 2]
        with stuttering(standby):
            drops += is_dropped(cluster, standby)
            if drops == 3:
                cluster.primary().kill()
    counting.audit()
