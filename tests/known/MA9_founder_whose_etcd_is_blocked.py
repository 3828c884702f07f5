"""After a power cut, two sound members serve even if the third one's etcd cannot be reached."""

import contextlib

from machines import PORT, Cluster, shell

import strake


def test_that_has_the_longest_log():
    cluster = Cluster(wired=True).form()
    cluster.put("part", "saved")
    cluster.await_same_commit()
    blocked, second, third = cluster.roles()
    tx = cluster.connect(timeout=2).begin()
    tx.write(tx.lookup("part"), b"in one log")
    with second.frozen(), third.frozen():
        with contextlib.suppress(strake.OutcomeUnknown):
            tx.commit()
        for machine in cluster.machines:
            machine.kill()
    rule = f"priority 0; tcp dport {PORT + 2}-{PORT + 3} drop"
    chains = "".join(
        f"chain {way} {{ type filter hook {way} {rule}; }};" for way in ("input", "output")
    )
    shell(f"nft 'table ip faults {{ {chains} }}'", blocked)
    for machine in cluster.machines:
        machine.start()
    assert cluster.cli("get", "part", timeout=40).returncode == 0, cluster.status()["problems"]
