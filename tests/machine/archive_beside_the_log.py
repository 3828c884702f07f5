"""The archive is forced beside the log, and a power cut on either disk loses nothing."""

import itertools
import json
import os
import threading
from pathlib import Path

import strake
from harness import (
    HANG_TIME,
    Fault,
    Server,
    cli,
    cut_power,
    make_objects,
    read,
    real_disk,
    require,
    succeed,
    within,
    write,
)


def restored(archive, name):
    succeed(cli("restore", "backup", name, "--archive", archive))
    server = Server()
    server.kill()
    server.folder = Path(name)
    server.url = cli("url", name, "--address", server.address).stdout.strip()
    server.start()
    return server.connect()


def write_until_it_fails(db, part, values, confirmed):
    try:
        for value in values:
            write(db, part, value)
            confirmed[part] = value
    except strake.Error:
        pass


def commit_that_stalls_in(part_of_database):
    """The commit's own thread notes in `confirmed` if it succeeds."""
    archive = Path("archive").resolve()
    pause = Fault("pause", Path("db").resolve() / part_of_database)
    server = Server("--archive", archive, folder=Path("db"), launcher=pause.launcher)
    with server.connect() as db:
        [part] = make_objects(db, 1, b"earlier")
    succeed(server.cli("backup", "backup"))
    # Otherwise the log's cap may still be due, and stall ahead of the commit.
    server.stop()
    server.start()
    db = server.connect(timeout=3)
    pause.begin()
    confirmed = {}
    arguments = (db, part, [b"in flight"], confirmed)
    writer = threading.Thread(target=write_until_it_fails, args=arguments, daemon=True)
    writer.start()
    return server, pause, archive, part, writer, confirmed


def test_first_round_is_shared_and_counts_for_nothing_alone():
    server, pause, archive, part, writer, confirmed = commit_that_stalls_in("log/")
    assert within(HANG_TIME, lambda: b"in flight" in next(archive.glob("*/*.tail")).read_bytes())
    server.kill()
    pause.end()
    writer.join()  # Or it would run again on the next server.
    assert not confirmed
    assert read(restored(archive, "first"), part) == b"earlier"

    server.start()
    db = server.connect()
    assert read(db, part) == b"earlier"
    write(db, part, b"later")
    assert read(restored(archive, "second"), part) == b"later"


def test_second_round_is_shared():
    server, _, archive, part, _, confirmed = commit_that_stalls_in("state")

    def archive_is_ahead():
        status = json.loads(server.cli("status", "--json").stdout)
        return status["archive"]["commit"] > status["commit"]

    assert within(HANG_TIME, archive_is_ahead)
    assert read(restored(archive, "restored"), part) == b"in flight"
    assert not confirmed


def test_power_cuts_under_load():
    disk = real_disk("mkfs.ext4", "-q")
    archive = disk.resolve() / "archive"
    server = Server("--archive", archive, folder=disk / "db")
    parts = make_objects(server.connect(), 4, bytes(8))
    succeed(server.cli("backup", "backup"))
    values = (n.to_bytes(8, "big") + os.urandom(2000) for n in itertools.count(1))
    turns = [list(itertools.islice(values, 4000)) for _ in range(3)]

    for turn, some in enumerate(turns):
        confirmed = {}
        writers = [
            threading.Thread(
                target=write_until_it_fails, args=(server.connect(timeout=1), part, some, confirmed)
            )
            for part in parts
        ]
        for writer in writers:
            writer.start()
        enough = some[20 * (turn + 1)]
        require(
            within(HANG_TIME, lambda c=confirmed, e=enough: all(c.get(p, b"") > e for p in parts)),
            "commits",
        )
        server.kill()
        cut_power(disk)
        for writer in writers:
            writer.join()

        copy = restored(archive, f"restored-{turn}")
        server.start()
        db = server.connect()
        for part in parts:
            assert confirmed[part] <= read(copy, part) <= read(db, part)
    assert not list(archive.glob("*/*.damaged"))
