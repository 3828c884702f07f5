"""A pause of the pages' disk that holds up no commit costs no claim, and stops no service."""

import threading
import time

from machines import Cluster

from harness import Fault, make_objects, require, write


def cluster_with_a_pause():
    cluster = Cluster()
    first = cluster.machines[0]
    pause = Fault("pause", f"{first.folder}/pages")
    first.launcher = pause.launcher
    require(cluster.form().primary() is first, "the first member to lead")
    [part] = make_objects(db := cluster.connect())
    return cluster, pause, db, part


def test_of_8_s_while_a_claim_is_held(trigger=True):
    _, pause, db, part = cluster_with_a_pause()
    with db.claim(part) as claim:
        if trigger:
            pause.begin()
            time.sleep(8)
            pause.end()
        time.sleep(2)
        assert claim.held(), "the claim was lost"


def test_of_15_s_while_a_standby_reboots(trigger=True):
    cluster, pause, db, part = cluster_with_a_pause()
    cluster.machines[2].stop()
    write(db, part, b"with two")
    if trigger:
        threading.Timer(15, pause.begin().end).start()
    for count in range(80):
        began = time.monotonic()
        write(db, part, b"%d" % count)
        assert (took := time.monotonic() - began) < 5, f"a commit took {took:.1f} s"
        time.sleep(0.2)
