"""A restore does not pass for whole after a member served with its archive not mounted."""

from pathlib import Path

from machines import Cluster

from harness import attempt, skip_without, succeed
from operating import expect_whole_or_warned

BARE = ["unshare", "--mount", "sh", "-ec", 'mount --bind bare archive; exec "$@"', "sh"]


def serve_after_a_reboot(launcher):
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    standby = cluster.roles()[1]
    standby.stop()
    standby.launcher = launcher
    standby.start()
    cluster.await_sound_members()
    cluster.switch_over("--to", standby.name)
    cluster.put("part", "confirmed")
    cluster.await_same_commit()
    for machine in *cluster.others(standby), standby:
        machine.kill()
    expect_whole_or_warned("confirmed")


def test_after_a_switchover():
    skip_without(attempt("unshare", "--mount", "true").returncode == 0, "mounts of its own")
    Path("bare").mkdir()
    serve_after_a_reboot(BARE)


def control():
    serve_after_a_reboot([])
