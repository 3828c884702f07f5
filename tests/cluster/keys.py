"""The cluster remembers who has fetched its keys."""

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
