"""Members that cannot hear each other, while clients reach them all."""

import re
from pathlib import Path

from machines import Cluster, Counting, Machine

import strake
from harness import HANG_TIME, UNAVAILABLE, cli, make_objects, read, succeed, within, write


def test_a_primary_that_is_cut_off_serves_nothing_stale():
    cluster = Cluster(wired=True).form()
    primary, standby, _ = cluster.roles()
    reader = cluster.connect()
    [part] = make_objects(reader, data=b"old")
    for _ in range(100):  # Until it is read with no message.
        read(reader, part)
    cluster.cut_off(primary)
    cluster.await_status(lambda status: status["primary"] not in (None, primary.name))
    write(
        strake.connect(succeed(cli("url", standby.folder, "--address", standby.address))),
        part,
        b"new",
    )
    assert read(reader, part) == b"new"
    cluster.heal()
    cluster.await_whole()


def test_commits_go_on_through_cuts_one_way_and_both():
    cluster = Cluster(wired=True).form()
    counting = Counting(cluster.url)
    cuts = [
        lambda primary, a, b: primary.deaf_to(a, b),
        lambda primary, a, b: (a.deaf_to(primary), b.deaf_to(primary)),
        lambda primary, a, _: a.deaf_to(primary),
        lambda _, a, __: cluster.cut_off(a),
    ]
    for cut in cuts:
        cut(*cluster.roles())
        counting.await_progress()
        cluster.heal()
        cluster.await_whole()
    counting.audit()


def test_a_broken_link_costs_no_voter():
    cluster = Cluster(wired=True).form()
    cluster.put("part", "saved")
    first, second, third = sorted(cluster.machines, key=Machine.leads_etcd, reverse=True)
    cluster.switch_over("--to", third.name)
    cluster.await_whole()
    voter = second.await_etcd()
    first.deaf_to(second)
    second.deaf_to(first)
    # The second has no leader, unless a busy machine has caused an election.
    assert within(HANG_TIME, lambda: "no leader" in second.log() or not first.leads_etcd())
    first.kill()
    cluster.heal()
    cluster.put("part", "later")
    assert second.etcd() == voter


def test_accounts_change_through_any_member_that_reaches_the_primary():
    cluster = Cluster(wired=True).form()
    primary, standby, stopped = cluster.roles()
    url = succeed(standby.cli("user", "add", standby.folder, "ann"))
    assert cli("put", "part", "--url", url, input="hers").returncode == 0
    assert cli("cluster", "status", "--url", url).returncode == 5

    stopped.stop()
    assert stopped.cli("user", "revoke", stopped.folder, "ann").returncode == UNAVAILABLE
    assert stopped.cli("rekey", stopped.folder).returncode == 15
    stopped.start()
    cluster.await_whole()

    cluster.cut_off(standby)
    # The outcome is unknown if it had just become the primary.
    assert standby.cli("user", "revoke", standby.folder, "ann").returncode in (UNAVAILABLE, 6)
    cluster.heal()
    cluster.await_whole()
    primary.kill()
    succeed(standby.cli("user", "revoke", standby.folder, "ann"))
    assert cli("put", "part", "--url", url, input="hers").returncode == 5


def test_a_member_that_missed_a_revocation_gives_that_administrator_nothing():
    cluster = Cluster().form()
    gone, other, lagging = cluster.machines
    url = succeed(cli("user", "add", gone.folder, "eve", "--role", "administrator"))
    cluster.put("part", "saved")  # Its group says that the account's is durable.
    cluster.await_same_commit()
    lagging.stop()
    succeed(cli("user", "revoke", gone.folder, "eve"))
    gone.kill()
    other.kill()
    lagging.start()
    cluster.await_problem("they may be serving")

    def expect_refusal():
        for command in (["replace", gone.name, "stolen", "--address", gone.address], ["vouch"]):
            done = cli("cluster", *command, "--url", url)
            assert not Path("stolen").exists()
            assert re.search("URL cannot make a member|no account can vouch", done.stderr), (
                done.stderr
            )

    expect_refusal()
    other.start()  # Which may not know that the revocation in its log was durable.
    cluster.await_problem("vouch")
    expect_refusal()
    succeed(cli("cluster", "vouch", other.folder))
    assert cli("get", "part", "--url", url).returncode == 5
