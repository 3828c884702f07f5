"""An administrator who was refused the keys is not said to hold them."""

import time

from machines import Cluster

from harness import cli, succeed, within


def test_after_a_power_cut(trigger=True):
    cluster = Cluster().form()
    first, second, late = cluster.machines
    leaver = succeed(cli("user", "add", first.folder, "leaver", "--role", "administrator"))
    cluster.put("part", "saved")
    time.sleep(2)  # For the marks.
    for machine in cluster.machines:
        machine.kill()
    first.start()
    second.start()
    cluster.await_problem("vouch")
    fetch = "cluster", "replace", late.name, "new", "--address", late.address, "--url", leaver
    if trigger and cli(*fetch).returncode == 0:
        return
    late.start()
    cluster.await_whole()
    succeed(cli("user", "revoke", first.folder, "leaver"))
    accused = within(5, lambda: time.sleep(0.5) or "leaver" in str(cluster.status()["problems"]))
    assert not accused, cluster.status()["problems"]
