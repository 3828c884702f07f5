"""An empty mount point does not pass for the archive of a restored database's cluster."""

from pathlib import Path

from machines import Cluster

from harness import cli, succeed, within
from operating import archived


def test_after_a_switchover():
    archived().stop()
    cluster = Cluster()
    succeed(cli("restore", "backup", cluster.machines[0].folder))
    Path("archive").rename("away")
    Path("archive").mkdir()
    first = cluster.machines[0]
    for machine in cluster.machines:
        machine.flags = ["--archive", Path("archive").resolve()]
    succeed(cli("archive", "skip", first.folder))
    cluster.begin()
    for machine in cluster.others(first):
        machine.enter("join", by=first)
        machine.start()
    cluster.await_sound_members()
    cluster.url = succeed(cli("url", first.folder))
    cluster.await_problem("mounted")
    cluster.switch_over()
    cluster.put("part", "confirmed")
    succeed(cluster.cli("backup", "second"))
    primary = cluster.primary()
    assert not within(5, lambda: primary.fetch("/health") == "ok"), "it reports good health"
    assert not list(Path("archive").iterdir()), "it archives onto the mount point"
