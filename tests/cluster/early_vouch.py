"""One `vouch` is enough, even if the member that lagged recovers before the one that has it all."""

import threading
import time
from pathlib import Path

from machines import Cluster

from harness import Fault, cli, succeed


def lose_one_while_another_lags():
    cluster = Cluster().form("--archive", Path("archive").resolve())
    lost, current, lagging = cluster.machines
    cluster.put("part", "old")
    lagging.kill()
    cluster.put("part", "confirmed")
    succeed(cluster.cli("backup", "backup"))  # It waits for the archive.
    lost.kill()
    current.kill()
    return cluster, current, lagging


def start_slowly(machine):
    """Gives what lets it recover."""
    (switch := machine.folder.with_suffix(".slow")).touch()
    machine.launcher = (*Fault("pause", "/log").launcher, f"FAULT_SWITCH={switch}")
    machine.start()
    return switch.unlink


def test_that_was_given_while_both_recovered():
    cluster, current, lagging = lose_one_while_another_lags()
    first, second = map(start_slowly, (lagging, current))
    time.sleep(1)
    threading.Timer(2, first).start()
    threading.Timer(5, second).start()
    done = cli("cluster", "vouch", current.folder, "--timeout", 15)
    assert done.returncode == 0, done.stderr.replace("\n", " ")
    assert cluster.get("part") == "confirmed"


def test_advises_no_restore_beside_one_that_lagged():
    _, current, lagging = lose_one_while_another_lags()
    start_slowly(current)
    lagging.start()
    time.sleep(2)
    said = cli("cluster", "vouch", current.folder, "--timeout", 8).stderr
    assert "no running member has" not in said, said
