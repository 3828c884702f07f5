"""A restore does not pass for whole after a member served with its archive not mounted."""

from pathlib import Path

from machines import Cluster

from harness import attempt, skip_without, succeed
from operating import part_in, restore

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
    return restore("restored")


def test_after_a_switchover():
    skip_without(attempt("unshare", "--mount", "true").returncode == 0, "mounts of its own")
    Path("bare").mkdir()
    done = serve_after_a_reboot(BARE)
    assert (done.returncode, "this machine has served" in done.stderr) == (23, True), done


def test_but_one_that_had_its_mount_is_whole():
    done = serve_after_a_reboot([])
    assert done.returncode == 0, done.stderr
    assert part_in("restored") == "confirmed"
