"""A `force` that is killed leaves a member's folder, and can be repeated."""

import itertools
import signal

from machines import Cluster

from harness import Fault, cli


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
