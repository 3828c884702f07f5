"""A restore does not pass for whole if commits were confirmed without the archive."""

import time

from harness import Fault
from operating import archived, expect_whole_or_warned, put


def confirm_beside(kind, seconds):
    fault = Fault(kind, "/archive/")
    server = archived(launcher=fault.launcher)
    fault.begin()
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        put(server, "old")
    put(server, "confirmed")
    server.kill()
    expect_whole_or_warned("confirmed")


def test_hung_disk():
    confirm_beside("pause", 0)


def test_mf10_slow_disk():
    confirm_beside("slow-force", 13)
