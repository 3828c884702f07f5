"""A restore of a cluster's archive leaves an aborted commit out, or says that it may have one."""

import contextlib

from machines import Cluster

import strake
from harness import mount, prepare_machine, require, succeed, within
from operating import part_in, restore


def test_successor_cannot_write_the_archive():
    share = mount("archive", "-t", "tmpfs", "share")
    cluster = Cluster().form("--archive", share)
    cluster.put("part", "confirmed")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    _, second, third = cluster.roles()
    tx = cluster.connect(timeout=2).begin()
    tx.write(tx.lookup("part"), b"aborted")
    unanswered = tx.id()
    with second.frozen(), third.frozen():
        with contextlib.suppress(strake.OutcomeUnknown):
            tx.commit()
        for machine in cluster.machines:
            machine.kill()

    prepare_machine("mount", "-o", "remount,ro", share)
    second.start()
    third.start()
    cluster.await_problem("vouch")
    require(within(20, lambda: cluster.cli("cluster", "vouch").returncode == 0), "a `vouch`")
    require(succeed(cluster.cli("outcome", unanswered)).startswith("aborted"), "it to abort")
    second.kill()
    third.kill()
    done = restore("restored")
    if "acknowledged" not in succeed(done) + done.stderr:
        assert part_in("restored") == "confirmed", "the restore has the aborted commit"
