"""`force` warns that it may bring revoked accounts back, as `restore` and `adopt` do."""

from machines import Cluster

from harness import cli, succeed


def test_on_a_member_that_was_off():
    cluster = Cluster().form()
    primary, _, survivor = cluster.roles()
    url = succeed(cli("user", "add", primary.folder, "leaver"))
    survivor.stop()
    succeed(cli("user", "revoke", primary.folder, "leaver"))
    for machine in cluster.machines:
        machine.kill()
    succeed(forced := cli("cluster", "force", survivor.folder))
    if "user list" in forced.stderr:
        return
    survivor.start()
    cluster.primary()
    done = cli("put", "part", "--url", url, input="the leaver's")
    assert done.returncode != 0, "a revoked account committed, and nothing had warned of it"
