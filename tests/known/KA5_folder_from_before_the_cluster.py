"""A member's folder from before `cluster init` does not serve beside the cluster."""

from machines import Cluster

from harness import cli, succeed


def test_until_a_primary_reaches_it():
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
    with cluster.machines[1].frozen(), cluster.machines[2].frozen():
        first.serve_alone()
        assert cli("get", "part", "--url", old_url).stdout != "old", "the old URL reads old data"
