"""A revoked account that fetched the keys is a problem until they are replaced."""

import json

from machines import Cluster

from harness import cli, succeed, within


def test_without_a_rekey():
    cluster = Cluster()
    first = cluster.begin()
    cluster.url = succeed(cli("user", "add", first.folder, "leaver", "--role", "administrator"))
    cluster.grow(first)
    succeed(cli("user", "revoke", first.folder, "leaver"))
    cluster.await_problem("leaver")
    survivor = cluster.dissolve()
    survivor.flags = ["--listen", survivor.address]
    survivor.start()

    def problems():
        return json.loads(succeed(cluster.cli("status", "--json")))["problems"]

    assert within(10, problems), "the keys are the same, and the status has no problem"
