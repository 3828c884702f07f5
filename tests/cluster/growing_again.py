"""A dissolved cluster is set up again on its own machines, whose anchors remember it."""

from machines import Cluster

from harness import HANG_TIME, Fault, within


def test_and_its_first_member_restarts_during_the_first_copy():
    cluster = Cluster().form()
    cluster.put("part", "saved")
    cluster.await_anchors(*cluster.machines)
    first = cluster.dissolve()
    joiner = cluster.others(first)[0]
    joiner.empty()
    first.enter("init")
    first.start()
    joiner.enter("join", by=first)
    slow = Fault("pause", "/log/segment").begin()
    joiner.launcher = slow.launcher
    copies = joiner.log().count("taking a copy")
    joiner.start()
    assert within(HANG_TIME, lambda: joiner.log().count("taking a copy") > copies)
    first.stop()
    first.start()
    cluster.vouch()
    assert cluster.get("part") == "saved"
