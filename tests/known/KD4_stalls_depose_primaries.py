"""A cluster whose threads stall for up to 500 ms settles on a primary."""

import time

from machines import Cluster

from harness import BIN


def test_when_idle():
    cluster = Cluster().form()
    for machine in cluster.machines:
        machine.kill()
    for machine in cluster.machines:
        machine.launcher = "env", f"LD_PRELOAD={BIN}/libstrake_shake.so"
        machine.start()
    first = cluster.await_status(lambda status: status["primary"])["term"]
    time.sleep(30)
    takeovers = cluster.await_status(lambda status: status["primary"])["term"] - first
    assert takeovers < 3, f"{takeovers} takeovers in 30 s"
