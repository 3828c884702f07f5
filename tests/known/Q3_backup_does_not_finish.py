"""A backup finishes though pages change faster than it can copy them."""

import os
import subprocess

from harness import BIN, MIB, Server, background, expect_good_end
from relay import Relay


def test_edits_outrun_the_link():
    server = Server(memory="16MiB")
    db = server.connect()
    file = db.update(lambda tx: tx.create_file("parts"))

    def alone_on_a_page(tx):
        for _ in range(4):
            tx.reserve(file, 2000)
        return tx.create(file, b"part")

    batches = [db.update(lambda tx: [alone_on_a_page(tx) for _ in range(2000)]) for _ in range(25)]

    def edit():
        for turn in range(10**6):
            some = batches[turn % len(batches)]
            with db.begin() as tx:
                tx.prefetch(some)
                for id in some:
                    tx.write(id, os.urandom(4))

    background(edit)
    relay = Relay(server)
    relay.rate["down"] = MIB // 2
    command = [BIN / "strake", "backup", "backup", "--url", relay.url]
    backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    expect_good_end(backup, 50)
