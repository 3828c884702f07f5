"""What is left of a replaced or outranked generation does the current one no harm."""

from machines import Cluster, Machine
from witnesses import (
    client_of_a_restore,
    expect_to_give_way,
    forced_while_the_others_are_paused,
    generation,
    refusal_of,
    start_anew,
)

from harness import HANG_TIME, another_machine, cli, lineage, succeed, within


def expect_no_force(leftover, beside):
    another_machine()
    before = lineage(leftover.folder)
    for flags in [], ["--anyway"]:
        refused = cli("cluster", "force", leftover.folder, *flags)
        assert refused.returncode == 2, refused.stderr
        assert f"is running at {beside.address}" in refused.stderr
    assert lineage(leftover.folder) == before


def test_no_member_is_forced_beside_one_that_was():
    cluster = Cluster().form()
    forced, leftover, waiting = cluster.machines
    for machine in cluster.machines:
        machine.kill()
    succeed(cli("cluster", "force", forced.folder, "--anyway"))
    forced.start()
    expect_no_force(leftover, beside=forced)
    waiting.start()  # Its answer must not hide the other's.
    expect_no_force(leftover, beside=forced)
    forced.kill()
    succeed(cli("cluster", "force", leftover.folder, "--anyway"))


def test_no_member_is_forced_beside_a_dissolved_clusters_server():
    cluster = Cluster().form()
    absent = cluster.roles()[-1]
    absent.kill()
    survivor = cluster.dissolve(absent)
    survivor.flags = ["--listen", survivor.address]
    survivor.start()
    expect_no_force(absent, beside=survivor)


def test_a_client_that_has_met_the_quorum_bars_no_cold_start():
    cluster = Cluster().form()
    first, *others = cluster.machines
    succeed(cluster.cli("backup", "backup"))
    with client_of_a_restore(cluster, cluster.url) as db:
        assert within(HANG_TIME, lambda: "--replaces" in refusal_of(db))
        for machine in cluster.machines:
            machine.kill()
        start_anew(first)
        assert within(HANG_TIME, lambda: "waiting for" in refusal_of(db))
        start_anew(*others)
        cluster.await_whole()


def test_a_forced_cluster_that_restarts_outlasts_the_quorum_that_it_replaced():
    cluster, successor = Cluster().form(), Cluster()
    with forced_while_the_others_are_paused(cluster) as forced:
        joiners = [Machine(n, f"{forced.host.rpartition('.')[0]}.{n}") for n in (4, 5)]
        successor.machines = [forced, *joiners]
        successor.url = succeed(cli("url", forced.folder))
        successor.grow(forced).put("part", "forced")
        for machine in successor.machines:
            machine.kill()
    earlier = cluster.others(forced)
    forced.start()
    assert within(HANG_TIME, lambda: any(generation(forced) in one.log() for one in earlier))
    for machine in joiners:
        machine.start()
    successor.await_whole()
    assert within(HANG_TIME, lambda: any(one.process.poll() is not None for one in earlier))
    expect_to_give_way(next(one for one in earlier if one.process.poll() is not None), to=forced)
    assert succeed(successor.cli("get", "part")) == "forced"
