"""A primary that has kept running mends the logs of standbys that restart."""

import time

from machines import Cluster

from harness import require


def restart_with_rot(cluster, standbys, trigger):
    primary = cluster.primary()
    for number in range(8):
        cluster.put(f"part-{number}", f"the value {number}.")
    time.sleep(2)  # For the marks.
    for machine in standbys:
        machine.kill()
    if not trigger:
        primary.kill()
        primary.start()
    for number, machine in enumerate(standbys, 1):
        with min(machine.folder.glob("log/segment-*")).open("r+b") as log:
            offset = log.read().find(f"the value {2 * number}.".encode())
            require(offset >= 0, "the commit to be in the log")
            log.seek(offset - offset % 4096)
            log.write(b"\1" * 8192)
    for machine in standbys:
        machine.start()
    time.sleep(5)
    cluster.cli("cluster", "vouch", timeout=10)
    assert cluster.cli("get", "part-7", timeout=25).returncode == 0, cluster.status()["problems"]


def test_of_both_standbys(trigger=True):
    cluster = Cluster().form()
    restart_with_rot(cluster, cluster.roles()[1:], trigger)


def test_of_the_only_standby(trigger=True):
    cluster = Cluster().form()
    _, standby, gone = cluster.roles()
    gone.kill()
    restart_with_rot(cluster, [standby], trigger)
