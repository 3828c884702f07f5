"""A popular page whose sector the disk is slow to give up on."""

import contextlib
from pathlib import Path

import strake
from harness import HANG_TIME, MIB, Fault, Server, background, make_objects, read, require, within

READING_THREADS = 32


def crowd_at_a_stuck_sector():
    """Returns a server whose readers all wait for that page, and another cold object."""
    sector = Fault("stuck-sector", "pages/images")
    server = Server(memory="128MiB", launcher=sector.launcher)
    db = server.connect(timeout=HANG_TIME)
    [popular] = make_objects(db, file="popular")
    make_objects(db, 4, bytes(MIB), "between")
    [other] = make_objects(db, file="other")
    commit = server.status()["commit"]
    for i in range(16):  # More than its memory, so that a restart reads nothing ahead.
        make_objects(db, 10, bytes(MIB), f"filler {i}")

    def stored():
        store = server.status()["store"]
        return store["checkpoint"] >= commit and store["cleaner_lag_bytes"] == 0

    require(within(HANG_TIME, stored), "the pages to be stored")
    server.stop()
    server.start()
    require(within(HANG_TIME, stored), "the restart to settle")

    def ask(reader):
        with contextlib.suppress(strake.Error):
            read(reader, popular)

    readers = [server.connect(timeout=HANG_TIME) for _ in range(READING_THREADS)]
    sector.begin()
    for reader in readers:
        background(ask, reader)
    last = Path(f"stuck-sector.on.{READING_THREADS}")
    require(within(HANG_TIME, last.exists), "every reader to wait")
    return server, other
