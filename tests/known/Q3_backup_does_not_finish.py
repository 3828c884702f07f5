"""A backup finishes though pages change faster than it can copy them."""

import os
import subprocess

from harness import BIN, MIB, Server, background, expect_good_end, make_objects
from relay import Relay


def test_edits_outrun_the_link():
    server = Server(memory="16MiB")
    db = server.connect()
    parts = make_objects(db, 6000, os.urandom(1800))

    def edit():
        for first in range(10**6):
            some = parts[first % 60 :: 60]
            db.update(lambda tx, some=some: [tx.write(id, os.urandom(1800)) for id in some])

    background(edit)
    relay = Relay(server)
    relay.rate["down"] = 4 * MIB
    command = [BIN / "strake", "backup", "backup", "--url", relay.url]
    backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    expect_good_end(backup)
