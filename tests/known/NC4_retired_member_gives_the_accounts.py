"""After `dissolve`, `user list` on a local cluster's folder is true or is refused."""

import json

from harness import HANG_TIME, cli, require, succeed, within


def can_lose_one():
    return json.loads(succeed(cli("cluster", "status", "yard", "--json")))["can_lose_one"]


def test_after_a_dissolve():
    for port in range(20000, 30000, 500):
        if (started := cli("cluster", "start", "yard", "--port", port)).returncode != 17:
            break
    try:
        succeed(started)
        require(within(HANG_TIME, can_lose_one), "a whole cluster")
        succeed(cli("cluster", "dissolve", "yard/server-1"))
    finally:
        cli("cluster", "stop", "yard")
    succeed(cli("user", "add", "yard/server-1", "bob"))
    listed = cli("user", "list", "yard")
    assert listed.returncode != 0 or "bob" in listed.stdout, f"it listed {listed.stdout}"
