"""Who may fetch the cluster's keys, and who has."""

from machines import Cluster

from harness import HANG_TIME, cli, succeed, within


def test_a_revoked_holder_is_a_problem_that_outlasts_restarts_and_the_giver():
    cluster = Cluster()
    first = cluster.begin()
    for name in ("other", "leaver"):
        cluster.url = succeed(cli("user", "add", first.folder, name, "--role", "administrator"))
    cluster.grow(first)
    for name in ("other", "leaver"):
        succeed(cli("user", "revoke", first.folder, name))
    succeed(cli("user", "add", first.folder, "leaver", "--role", "administrator"))
    cluster.await_problem("fetched the cluster")
    assert within(HANG_TIME, (cluster.machines[1].folder / "key-holders").exists)

    for machine in cluster.machines:
        machine.kill()
    (first.folder / "key-holders").unlink()
    for machine in cluster.machines:
        machine.start()

    def names_only_the_leaver(status):
        return ["leaver" in each for each in status["problems"] if "rekey" in each] == [True]

    cluster.await_status(names_only_the_leaver)


def test_members_that_have_not_caught_up_give_them_to_nobody():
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
    assert not any(b"leaver" in it.read_bytes() for it in old.folder.parent.glob("*/key-holders"))
