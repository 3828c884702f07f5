"""`can_lose_one` is false if the standbys could not send each other the log."""

import time

from machines import Cluster, shell

from harness import within


def test_and_then_the_primary_dies(trigger=True):
    cluster = Cluster(wired=True).form()
    primary, *standbys = cluster.roles()
    for machine, other in (standbys, reversed(standbys)) if trigger else ():
        rule = f"ip saddr {other.host} meta length > 1400 drop"
        chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
        shell(f"nft 'table ip faults {{ {chain}; }}'", machine)
    if within(15, lambda: time.sleep(0.5) or cluster.status().get("can_lose_one") is False):
        return
    primary.kill()
    done = cluster.cli("put", "part", input="steel", timeout=20)
    assert done.returncode == 0, cluster.status()["problems"]
