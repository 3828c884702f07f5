"""A backup outlives a reconnect."""

import math
import os
import subprocess
from pathlib import Path

from harness import BIN, HANG_TIME, MIB, Server, expect_good_end, make_objects, within
from relay import Relay


def test_connection_reset():
    server = Server()
    make_objects(server.connect(), 10_000, os.urandom(1800))
    relay = Relay(server)
    relay.rate["down"] = 8 * MIB
    relay.hold_after = 12 * MIB  # Of 17, so the backup cannot end before the reset.
    command = [BIN / "strake", "backup", "backup", "--url", relay.url]
    backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def copied():
        return sum(file.stat().st_size for file in Path("backup").glob("*"))

    assert within(HANG_TIME, lambda: copied() > 2 * MIB), "the backup did not begin"
    relay.reset()
    assert backup.poll() is None, "it ended before the reset, or of it"
    relay.hold_after = math.inf
    expect_good_end(backup)
