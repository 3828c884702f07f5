"""The archive outweighs `vouch`, even if that was given while the members were still recovering."""

import fcntl
import os
import signal
import threading
import time
from pathlib import Path

from machines import Cluster

from harness import Fault, background, cli, succeed


def test_it_takes_two_seconds_to_open(trigger=True, delay=2):
    cluster = Cluster().form("--archive", Path("archive").resolve())
    lost, rolled_back, lagging = cluster.machines
    cluster.put("part", "old")
    rolled_back.stop()
    put_back = rolled_back.snapshot()
    rolled_back.start()
    cluster.await_whole()
    lagging.kill()
    cluster.put("part", "confirmed")
    succeed(cluster.cli("backup", "backup"))  # It waits for the archive.
    lost.kill()
    rolled_back.kill()
    put_back()
    succeed(cli("adopt", rolled_back.folder, "--current"))  # As a volume's snapshot would look.
    slow_recovery = Fault("pause", "/log").begin()
    for machine in (rolled_back, lagging):
        machine.launcher = slow_recovery.launcher
        machine.start()
    if trigger:
        background(cli, "cluster", "vouch", rolled_back.folder)
    time.sleep(3)

    signal.signal(signal.SIGIO, signal.SIG_IGN)
    [end] = [os.open(path, os.O_RDWR) for path in Path("archive").glob("*/*.end")]
    fcntl.fcntl(end, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # As the lost primary's, on a share.
    slow_recovery.end()
    if not trigger:
        time.sleep(1)
        background(cli, "cluster", "vouch", rolled_back.folder)
    threading.Timer(delay, os.close, [end]).start()
    assert cluster.cli("get", "part", timeout=15).stdout != "old", "it served an old value"
    lost.start()
    assert cluster.get("part") == "confirmed"
