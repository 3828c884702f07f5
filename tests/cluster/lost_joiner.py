"""A joiner that is lost after it got its vote, but before it was in sync, can be replaced."""

import time

from machines import PORT, Cluster

from harness import Fault, require


def test_with_vouch_if_need_be():
    cluster = Cluster(wired=True)
    first, joiner = cluster.begin(), cluster.machines[1]
    joiner.enter("join", by=cluster)
    first.drop(f"ip saddr {joiner.host} tcp dport {PORT + 2}")  # Until it has a backlog.
    slow_log = Fault("pause", "/log")  # Stands in for a long catching up.
    joiner.launcher += slow_log.launcher
    joiner.start()
    cluster.await_status(lambda status: "standby" in [it["role"] for it in status["members"]])
    slow_log.begin()
    cluster.put("part", "confirmed")
    cluster.heal()
    cluster.await_status(lambda status: len(status.get("etcd_voters", [])) == 2)
    joiner.kill()
    joiner.empty()
    slow_log.end()
    time.sleep(4)
    require(cluster.status()["in_sync"] == [first.name], "the first to be alone in sync")
    said = cluster.try_vouch(timeout=10).stderr.strip()
    words = "cluster", "replace", joiner.name, joiner.folder, "--address", joiner.address
    done = joiner.cli(*words, "--invitation", first.invite(), "--timeout", 15)
    assert done.returncode == 0, f"vouch: {said}; replace: {done.stderr.strip()}"
