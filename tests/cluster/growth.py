"""Faults while a member joins."""

import os
import signal
from pathlib import Path

from machines import Cluster

from harness import (
    HANG_TIME,
    MIB,
    Server,
    background,
    cli,
    make_objects,
    replace_stored,
    require,
    small_disk,
    succeed,
    within,
)
from operating import stop_with_pages_stored


def test_a_joiner_whose_disk_was_too_small_is_taken_away():
    cluster = Cluster()
    first, joiner = cluster.begin(), cluster.machines[1]
    make_objects(cluster.connect(), 20, os.urandom(MIB))
    cluster.put("part", "confirmed")
    joiner.folder = small_disk("16m") / "db"
    joiner.enter("join", by=cluster)
    joiner.start()
    require(not within(3, lambda: joiner.name in cluster.status()["in_sync"]), "its copy to fail")
    joiner.kill()
    first.stop()
    first.start()

    def serves_once_vouched_for():
        cluster.try_vouch(timeout=4)
        return not cluster.refuses_to_serve()

    assert within(HANG_TIME, serves_once_vouched_for), cluster.status()["problems"]


def replace_as_service_stops(cluster, emptied, timeout):
    emptied.kill()
    emptied.empty()
    cluster.put("part", "saved")
    [restarted] = cluster.others(emptied, cluster.primary())
    os.kill(restarted.await_etcd(), signal.SIGSTOP)  # The two serve on, but can admit nobody.

    words = ["cluster", "replace", emptied.name, emptied.folder, "--address", emptied.address]
    words += ["--invitation", cluster.invite(), "--timeout", timeout]
    done = []
    replacing = background(lambda: done.append(cli(*words)))
    replacing.join(2)
    require(not done, "the command to wait for its admission")
    restarted.kill()
    restarted.start()
    replacing.join()
    return done[0]


def test_replace_at_a_new_address_does_not_wait_for_an_operator():
    cluster = Cluster().form()
    _, moved, _ = cluster.roles()
    moved.address = f"{moved.host}:27200"
    refusal = replace_as_service_stops(cluster, moved, timeout=10 * HANG_TIME)
    assert "cluster vouch" in refusal.stderr
    cluster.vouch()
    moved.enter("replace", moved.name, by=cluster)
    moved.start()
    cluster.await_whole()


def test_replace_goes_on_though_service_stops():
    cluster = Cluster().form()
    _, emptied, _ = cluster.roles()
    succeed(replace_as_service_stops(cluster, emptied, timeout=10))
    emptied.start()
    assert cluster.get("part") == "saved"
    cluster.await_whole()


def join_beside_a_lost_page(*revisions):
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    server = Server(folder=first.folder)
    make_objects(server.connect(), data=b"the keel")
    for name in revisions:
        server.connect().create_revision(name)
    stop_with_pages_stored(server)
    replace_stored(server, b"the keel", b"THE KEEL")
    cluster.begin()
    joiner.enter("join", by=cluster)
    joiner.start()
    return cluster, first, joiner


def test_a_joiner_does_not_wait_for_a_page_that_only_a_revision_has_lost():
    cluster, _, joiner = join_beside_a_lost_page("issue 1")
    cluster.cli("lost", "--erase")
    cluster.await_status(lambda status: joiner.name in status["in_sync"])


def test_a_joiner_waits_until_a_lost_page_is_given_up():
    cluster, first, joiner = join_beside_a_lost_page()
    assert within(HANG_TIME, lambda: "no member has mended" in first.log())
    assert joiner.name not in cluster.await_problem("strake lost")["in_sync"]
    succeed(cluster.cli("lost", "--erase"))
    cluster.await_status(lambda status: joiner.name in status["in_sync"])
    joiner.kill()
    succeed(cli("verify", joiner.folder))


def test_a_joiner_that_is_replaced_before_its_copy_leaves_no_doubt():
    cluster = Cluster()
    first, joiner = cluster.begin(), cluster.machines[1]
    make_objects(cluster.connect(), 20, os.urandom(MIB))
    joiner.enter("join", by=cluster)
    joiner.folder = small_disk("16m") / "db"
    joiner.enter("replace", joiner.name, by=cluster)
    joiner.start()
    assert within(HANG_TIME, lambda: "taking a copy" in joiner.log())
    first.stop()
    first.start()
    assert within(
        HANG_TIME,
        lambda: (
            cli("cluster", "vouch", first.folder).returncode == 0 or cluster.status()["primary"]
        ),
    )
    cluster.put("part", "confirmed")


def test_the_third_joins_after_the_seconds_etcd_has_died():
    cluster = Cluster()
    first, second, third = cluster.machines
    cluster.begin()
    second.enter("join", by=cluster)
    second.start()
    cluster.await_status(lambda status: second.name in status["in_sync"])
    cluster.put("part", "saved")
    os.kill(second.await_etcd(), signal.SIGKILL)
    cluster.await_problem("cluster vouch")

    def mends_etcd():
        cli("cluster", "vouch", first.folder)
        return len(cluster.status().get("etcd_voters", [])) == 2

    assert within(HANG_TIME, mends_etcd)
    third.enter("join", by=cluster)
    third.start()
    cluster.await_whole()
    assert cluster.get("part") == "saved"


def test_a_joiner_that_died_before_it_had_a_vote_keeps_no_other_out():
    cluster = Cluster()
    first, lost, third = cluster.machines
    cluster.begin()
    Path("etcd").write_text('#!/bin/sh\n[ "$1" = --version ] || exec /bin/sleep 1000\n')
    Path("etcd").chmod(0o755)
    lost.launcher = ["env", f"PATH={Path.cwd()}"]
    lost.enter("join", by=cluster)
    lost.start()
    assert within(HANG_TIME, lambda: "isLearner" in str(first.ask_etcd("cluster/member/list", {})))
    lost.kill()
    third.enter("join", by=cluster)
    third.start()
    cluster.await_status(lambda status: third.name in status["in_sync"])
