"""Faults while a member joins."""

import os
import signal

from machines import Cluster

from harness import HANG_TIME, MIB, background, make_objects, require, small_disk, within


def test_a_joiner_whose_disk_was_too_small_is_taken_away():
    cluster = Cluster()
    first, joiner = cluster.begin(), cluster.machines[1]
    make_objects(cluster.connect(), 20, os.urandom(MIB))
    cluster.put("part", "confirmed")
    joiner.folder = small_disk("16m") / "db"
    joiner.enter("join", url=cluster.url)
    joiner.start()
    require(not within(3, lambda: joiner.name in cluster.status()["in_sync"]), "its copy to fail")
    joiner.kill()
    first.stop()
    first.start()

    def serves_once_vouched_for():
        cluster.cli("cluster", "vouch", timeout=4)
        return not cluster.refuses_to_serve()

    assert within(HANG_TIME, serves_once_vouched_for), cluster.status()["problems"]


def test_replace_goes_on_though_service_stops():
    cluster = Cluster().form()
    _, emptied, _ = cluster.roles()
    emptied.kill()
    emptied.empty()
    cluster.put("part", "saved")
    [restarted] = cluster.others(emptied, cluster.primary())
    os.kill(restarted.await_etcd(), signal.SIGSTOP)  # The two serve on, but can admit nobody.

    words = ["cluster", "replace", emptied.name, emptied.folder, "--address", emptied.address]
    done = []
    replacing = background(lambda: done.append(cluster.cli(*words)))
    replacing.join(2)
    require(not done, "the command to wait for its admission")
    restarted.kill()
    restarted.start()
    replacing.join()
    assert done[0].returncode == 0, done[0].stderr
    emptied.start()
    assert cluster.get("part") == "saved"
    cluster.await_whole()
