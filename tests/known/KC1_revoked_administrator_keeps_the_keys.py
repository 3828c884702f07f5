"""The keys that an administrator fetched end with the account, or the cluster reports them."""

from machines import Cluster

from harness import cli, succeed, within


def test_after_a_join():
    cluster = Cluster()
    first = cluster.begin()
    cluster.url = succeed(cli("user", "add", first.folder, "leaver", "--role", "administrator"))
    cluster.grow(first).put("part", "secret")
    kept = succeed(cli("url", cluster.machines[2].folder))  # The leaver made this folder.
    succeed(cli("user", "revoke", first.folder, "leaver"))
    if cli("get", "part", "--url", kept).returncode == 0:
        reported = within(5, lambda: "leaver" in str(cluster.status()["problems"]))
        assert reported, "the keys that the leaver fetched still work, and no problem says so"
