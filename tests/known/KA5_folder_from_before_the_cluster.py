"""A member's folder from before `cluster init` does not serve beside the cluster."""

from machines import Cluster

from harness import cli, succeed, within


def test_with_the_old_url():
    cluster = Cluster()
    first = cluster.machines[0]
    succeed(cli("init", first.folder))
    first.serve_alone()
    old_url = succeed(cli("url", first.folder))
    succeed(cli("put", "part", "--url", old_url, input="old"))
    first.stop()
    put_back = first.snapshot()
    cluster.form().put("part", "confirmed")
    first.stop()
    put_back()
    first.serve_alone()
    ended = within(10, lambda: cli("get", "part", "--url", old_url).stdout != "old")
    assert ended, "after 10 s, the old URL still reads what the cluster has overwritten"
