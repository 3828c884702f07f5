"""Members that have all gone back found no cluster below their archive's mark."""

from pathlib import Path

from machines import Cluster

from harness import cli, succeed, without_anchors
from operating import await_mark


def test_though_the_archive_lacks_that_commit_too():
    without_anchors()
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    cluster.await_same_commit()

    def cut_power(meanwhile):
        for machine in cluster.machines:
            machine.kill()
        for machine in cluster.machines:
            meanwhile(machine)
        for machine in cluster.machines:
            machine.start()

    [identity] = Path("archive").glob("identity-*")
    hidden = identity.with_name("hidden")
    put_backs = {}

    def leave_the_archive_behind(machine):
        put_backs[machine] = machine.snapshot()
        if identity.exists():
            identity.rename(hidden)  # It can be marked, but takes no commit.
        succeed(cli("archive", "skip", machine.folder))

    def go_back(machine):
        put_backs[machine]()
        succeed(cli("adopt", machine.folder, "--current"))  # So it looks as a snapshot would.
        if hidden.exists():
            hidden.rename(identity)

    cut_power(leave_the_archive_behind)
    cluster.put("part", "confirmed")
    await_mark()
    cut_power(go_back)
    assert cluster.refuses_to_serve(), cluster.get("part")
    cluster.await_problem("archive")
