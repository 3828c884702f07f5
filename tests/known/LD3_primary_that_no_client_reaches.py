"""The cluster acts on, or reports, members that clients cannot reach."""

import json
from types import SimpleNamespace

from machines import Cluster

from harness import succeed, within

CLIENTS = SimpleNamespace(host="192.0.2.100")


def test_the_primary():
    cluster = Cluster(wired=True).form()
    primary, standby, _ = cluster.roles()
    primary.deaf_to(CLIENTS)

    def is_served_or_reported():
        status = json.loads(succeed(standby.cli("cluster", "status", "--json", standby.folder)))
        return status["problems"] or not cluster.cli("put", "part", input="", timeout=5).returncode

    assert within(25, is_served_or_reported), "nobody was served for 25 s, with no problem reported"
