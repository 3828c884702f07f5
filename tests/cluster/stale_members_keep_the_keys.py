"""Members that have not caught up give the keys to no revoked administrator."""

from machines import Cluster

from harness import cli, succeed, within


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
    fetch = "cluster", "replace", lost.name, "taken", "--address", lost.address, "--url", leaver
    assert not within(10, lambda: cli(*fetch).returncode == 0), "a revoked account got the keys"
