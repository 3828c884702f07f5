"""The keys that an administrator fetched end with the account."""

from machines import Cluster

from harness import cli, succeed


def test_after_a_join():
    cluster = Cluster()
    first = cluster.begin()
    cluster.url = succeed(cli("user", "add", first.folder, "leaver", "--role", "administrator"))
    cluster.grow(first).put("part", "secret")
    cluster.url = succeed(cli("url", cluster.machines[2].folder))  # The leaver made this folder.
    succeed(cli("user", "revoke", first.folder, "leaver"))
    assert cluster.cli("get", "part").returncode == 5, "the keys that the leaver fetched still work"
