"""`dissolve` says that every URL still works only if those from before the cluster do."""

from machines import Cluster

from harness import cli


def test_onto_another_member():
    cluster = Cluster().form()
    cluster.put("part", "confirmed")
    cluster.switch_over("--to", cluster.machines[1].name)
    cluster.await_whole()
    survivor = cluster.dissolve()
    survivor.flags = ["--listen", survivor.address]
    survivor.start()
    if "every URL still works" in cluster.said:
        done = cli("get", "part", "--url", cluster.first_url)
        assert done.returncode == 0, done.stderr
