"""The status does not lead an operator to a `vouch` that discards a confirmed commit."""

from machines import Cluster

from harness import cli, succeed, within


def test_beside_a_member_that_lagged():
    cluster = Cluster().form()
    lost, rolled_back, lagging = cluster.machines
    cluster.put("part", "old")
    rolled_back.stop()
    put_back = rolled_back.snapshot()
    rolled_back.start()
    cluster.await_whole()
    lagging.kill()
    cluster.put("part", "confirmed")
    lost.kill()
    rolled_back.kill()
    put_back()
    succeed(cli("adopt", rolled_back.folder, "--current"))  # As a volume's snapshot would look.
    rolled_back.start()
    lagging.start()
    if within(10, lambda: "vouch" in str(cluster.status()["problems"])):
        within(10, lambda: cluster.try_vouch().returncode == 0)
    assert cluster.cli("get", "part", timeout=10).stdout != "old", "it serves without the commit"
