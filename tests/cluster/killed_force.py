"""A `force` that is killed leaves a member's folder, and can be repeated."""

import itertools
import signal

from machines import Cluster

from harness import HANG_TIME, Fault, cli, require, succeed, within


def force_until_it_lives(*flags):
    cluster = Cluster()
    only = cluster.begin()
    cluster.put("part", "saved")
    only.stop()
    for flushes in itertools.count():
        killer = Fault("killed", flushes).begin().launcher
        done = cli("cluster", "force", only.folder, *flags, launcher=killer)
        assert (only.folder / "member").exists(), flushes
        if done.returncode == 0:
            break
        assert done.returncode == -signal.SIGKILL, (flushes, done.stderr)
    assert flushes > 10
    only.start()
    assert cluster.get("part") == "saved"


def test_at_each_flush():
    force_until_it_lives()


def test_at_each_flush_with_anyway():
    force_until_it_lives("--anyway")


def test_and_the_member_is_then_started():
    cluster = Cluster()
    only = cluster.begin()
    cluster.put("part", "saved")
    only.stop()
    root = only.folder / "state/root"  # It has the history.
    before, flushes = root.read_bytes(), itertools.count()
    while root.read_bytes() == before:
        killer = Fault("killed", next(flushes)).begin().launcher
        assert cli("cluster", "force", only.folder, launcher=killer).returncode == -signal.SIGKILL
    only.start()
    assert within(HANG_TIME, lambda: b"has served" in (only.folder / "member").read_bytes())
    only.stop()
    require("may lack commits" in cli("verify", only.folder).stderr, "a doubt that lasts")
    succeed(cli("cluster", "force", only.folder))
    only.start()
    assert cluster.get("part") == "saved"
