"""A restore does not pass for whole after a member served with another archive."""

from pathlib import Path

from machines import Cluster

from harness import succeed
from operating import expect_whole_or_warned


def archived_cluster():
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    return cluster


def let_it_serve_with(archive, cluster, member):
    member.stop()
    member.flags = ["--archive", Path(archive).resolve()]
    member.start()
    cluster.await_whole()
    cluster.put("part", "archived")
    cluster.switch_over("--to", member.name)
    cluster.put("part", "confirmed")
    for machine in *cluster.others(member), member:
        machine.kill()


def test_that_has_never_led():
    cluster = archived_cluster()
    let_it_serve_with("archve", cluster, cluster.roles()[1])
    expect_whole_or_warned("confirmed")


def test_whose_mark_the_next_commit_passes():
    cluster = archived_cluster()
    let_it_serve_with("archve", cluster, cluster.primary())
    expect_whole_or_warned("confirmed")
