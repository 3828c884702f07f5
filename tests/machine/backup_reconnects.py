"""A backup outlives a reconnect, and is as strict after one as before."""

import math
import subprocess
from pathlib import Path

from harness import (
    BIN,
    HANG_TIME,
    MIB,
    Server,
    ending,
    expect_good_end,
    replace_stored,
    within,
    write,
)
from relay import Relay, make_bulk

CORRUPT = 12  # An exit code.


def begin_backup(relay, *flags):
    command = [BIN / "strake", "backup", "backup", *flags, "--url", relay.url]
    backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def copied():
        return sum(file.stat().st_size for file in Path("backup").glob("*"))

    assert within(HANG_TIME, lambda: copied() > 2 * MIB), "the backup did not begin"
    return backup


def test_connection_reset():
    server = Server()
    make_bulk(server.connect(), 10_000, 1800)
    relay = Relay(server)
    relay.rate["down"] = 8 * MIB
    relay.hold_after = 12 * MIB  # Of 17, so the backup cannot end before the reset.
    backup = begin_backup(relay)
    relay.reset()
    assert backup.poll() is None, "it ended before the reset, or of it"
    relay.hold_after = math.inf
    expect_good_end(backup)


def test_a_damaged_page_that_it_copies_again_fails_it():
    server = Server()
    db = server.connect(timeout=HANG_TIME)

    def make(tx):
        hull = tx.create_file("hull")
        return tx.create(hull, b"the keel"), tx.create(hull, b"12 mm")

    _, plate = db.update(make)
    made = server.status()["commit"]
    make_bulk(db, 20_000, 1800)
    assert within(HANG_TIME, lambda: server.status()["store"]["checkpoint"] >= made)
    relay = Relay(server)
    relay.hold_after = 12 * MIB
    backup = begin_backup(relay, "--timeout", str(HANG_TIME))
    write(db, plate, b"14 mm")
    server.kill()
    replace_stored(server, b"the keel", b"the kEel")
    server.start()
    relay.reset()
    relay.hold_after = math.inf
    code, output = ending(backup, HANG_TIME)
    assert code == CORRUPT, output
    assert "pages/images is damaged" in output, output
