"""After a power cut, two sound members serve even if the third one's etcd cannot be reached."""

from machines import PORT, Cluster, shell


def test_that_has_the_last_name():
    cluster = Cluster(wired=True).form()
    cluster.put("part", "saved")
    cluster.await_same_commit()
    for machine in cluster.machines:
        machine.kill()
    rule = f"priority 0; tcp dport {PORT + 2}-{PORT + 3} drop"
    chains = "".join(
        f"chain {way} {{ type filter hook {way} {rule}; }};" for way in ("input", "output")
    )
    shell(f"nft 'table ip faults {{ {chains} }}'", cluster.machines[2])
    for machine in cluster.machines:
        machine.start()
    assert cluster.cli("get", "part", timeout=40).stdout == "saved", cluster.status()["problems"]
