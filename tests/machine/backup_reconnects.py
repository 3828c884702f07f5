"""A backup outlives a reconnect."""

import os
import subprocess
from pathlib import Path

from harness import BIN, MIB, Server, expect_good_end, make_objects, require, within
from relay import Relay


def test_connection_reset():
    server = Server()
    make_objects(server.connect(), 10_000, os.urandom(1800))
    relay = Relay(server)
    relay.rate["down"] = 8 * MIB
    command = [BIN / "strake", "backup", "backup", "--url", relay.url]
    backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def copied():
        return sum(file.stat().st_size for file in Path("backup").glob("*"))

    require(within(20, lambda: copied() > 2 * MIB), "the backup to begin")
    relay.reset()
    expect_good_end(backup)
