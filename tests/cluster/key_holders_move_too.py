"""A revoked account that fetched the keys is a problem until they are replaced."""

import json

from machines import Cluster, take_own_network

from harness import HANG_TIME, cli, require, skip_without, succeed, within


def test_on_the_folder_that_a_dissolve_left():
    skip_without(take_own_network(), "a network of its own, for the usual ports")
    cluster = Cluster()
    first = cluster.begin()
    cluster.url = succeed(cli("user", "add", first.folder, "leaver", "--role", "administrator"))
    cluster.grow(first)
    succeed(cli("user", "revoke", first.folder, "leaver"))
    cluster.await_problem("leaver")
    for machine in cluster.machines:
        require(within(HANG_TIME, (machine.folder / "key-holders").exists), "all to know")
    survivor = cluster.dissolve()

    def names_the_leaver():
        status = json.loads(succeed(cli("cluster", "status", "--json", survivor.folder)))
        return any("leaver" in problem for problem in status["problems"])

    try:
        succeed(cli("cluster", "start", survivor.folder, "--memory", "256MiB"))
        assert within(10, names_the_leaver), "the keys are the same, and the problem has gone"
    finally:
        cli("cluster", "stop", survivor.folder)
