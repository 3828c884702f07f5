"""A revoked administrator cannot get back in by vouching for members that are out of date."""

from machines import Cluster

from harness import cli, succeed


def test_an_old_disk_and_one_that_lagged():
    cluster = Cluster().form()
    old, lost, lagging = cluster.machines
    leaver = succeed(cli("user", "add", lost.folder, "leaver", "--role", "administrator"))
    cluster.put("part", "secret")
    cluster.await_same_commit()
    old.stop()
    roll_back = old.snapshot()
    old.start()
    cluster.await_whole()
    lagging.stop()
    succeed(cli("user", "revoke", lost.folder, "leaver"))
    old.kill()
    lost.kill()
    roll_back()
    succeed(cli("adopt", old.folder, "--current"))  # As a volume's snapshot would look.
    old.start()
    lagging.start()
    cluster.await_problem("vouch")
    cluster.url = leaver
    cluster.cli("cluster", "vouch")
    assert cluster.cli("get", "part").stdout != "secret", "a revoked account has read"
