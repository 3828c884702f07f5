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


def test_that_problem_outlasts_the_cluster_until_the_keys_are_replaced():
    cluster = Cluster()
    first = cluster.begin()
    cluster.url = succeed(cli("user", "add", first.folder, "leaver", "--role", "administrator"))
    cluster.grow(first).put("part", "secret")
    succeed(cli("user", "revoke", first.folder, "leaver"))
    for machine in cluster.machines:
        assert within(HANG_TIME, (machine.folder / "key-holders").exists)
    survivor = cluster.dissolve()
    survivor.flags = ["--listen", survivor.address]
    survivor.start()
    assert within(HANG_TIME, lambda: "strake rekey" in cluster.cli("status").stdout)

    survivor.stop()
    succeed(cli("rekey", survivor.folder))
    survivor.start()
    assert cluster.cli("get", "part", timeout=2).returncode != 0
    cluster.url = succeed(cli("url", survivor.folder))
    assert not within(2, lambda: "strake rekey" in succeed(cluster.cli("status")))


def test_an_administrator_who_never_had_them_may_vouch_but_gets_them_only_on_anothers_word():
    cluster = Cluster().form()
    lost, *survivors = cluster.roles()
    cluster.url = succeed(cli("user", "add", lost.folder, "new", "--role", "administrator"))
    cluster.put("part", "saved")
    cluster.await_same_commit()
    for machine in cluster.machines:
        machine.kill()
    lost.empty()
    for machine in survivors:
        machine.start()
    cluster.vouch()
    assert cluster.get("part") == "saved"
    refusal = cluster.cli("cluster", "replace", lost.name, lost.folder, "--address", lost.address)
    assert "cluster vouch DIR" in refusal.stderr
    succeed(cli("cluster", "vouch", survivors[0].folder, "--timeout", HANG_TIME / 2))
    lost.enter("replace", lost.name, url=cluster.url)
    lost.start()
    cluster.await_whole()


def test_the_first_administrator_has_them_if_nobody_is_on_record():
    cluster = Cluster().form()
    lost, *survivors = cluster.roles()
    for machine in cluster.machines:
        machine.kill()
    lost.empty()
    for machine in survivors:
        (machine.folder / "key-holders").unlink(missing_ok=True)  # As 0.3.0 left it.
        machine.start()
    lost.enter("replace", lost.name, url=cluster.url)
    lost.start()
    cluster.await_whole()
