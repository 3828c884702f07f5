"""`drop_file` works on a full disk, also in a database that has had no time to keep room for it."""

import contextlib

import strake
from harness import MIB, Server, fill, require, small_disk, within

SEGMENT = 8 * MIB


def test_drop_that_needs_more_log_than_is_left():
    disk = small_disk("400M")
    server = Server(folder=disk / "db", memory="1GiB")
    db = server.connect()
    file = db.update(lambda tx: tx.create_file("parts"))
    for _ in range(30):
        db.update(lambda tx: [tx.create(file, b"") for _ in range(200_000)])
    require(within(30, lambda: server.status()["store"]["cleaner_lag_bytes"] == 0), "a rest")
    current = server.status()["store"]["log_bytes_written"] // SEGMENT
    server.stop()
    # Release 0.1 keeps no log for erasing.
    for segment in (disk / "db/log").glob("segment-0*"):
        if not current <= int(segment.name.split("-")[1], 16) <= current + 2:
            segment.unlink()
    fill(disk)
    server.start()

    def dropped():
        with contextlib.suppress(strake.StorageFull):
            server.connect().update(lambda tx: tx.drop_file("parts"))
            return True
        return False

    assert within(10, dropped), "drop_file gets StorageFull"
