"""One client's unsteady link, which costs it no session, is no problem of the cluster's."""

import time

from machines import Cluster, shell

from harness import make_objects, repeat, write

DROP_ALL = "table ip faults { chain input { type filter hook input priority 0; drop; }; }"


def test_it_is_down_for_one_second_in_four(trigger=True):
    cluster = Cluster(wired=True).form()
    cluster.console = cluster.primary()
    db = cluster.connect()
    [part] = make_objects(db)
    repeat(lambda: write(db, part, str(time.time()).encode()), pause=0.05)
    for _ in range(10):
        if trigger:
            shell(f"nft '{DROP_ALL}'")
        time.sleep(1)
        shell("nft flush ruleset")
        time.sleep(3)
        problems = cluster.status()["problems"]
        assert "some clients reach a standby" not in str(problems), problems
