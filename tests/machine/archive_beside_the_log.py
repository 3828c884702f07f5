"""The archive is forced beside the log, and a power cut on either disk loses nothing."""

import contextlib
import itertools
import json
import os
from pathlib import Path

import strake
from harness import (
    HANG_TIME,
    Fault,
    Server,
    background,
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

INCOMPLETE = 23


def restored(archive, name, *, behind=False):
    done = cli("restore", "backup", name, "--archive", archive)
    if not (behind and done.returncode == INCOMPLETE and "was behind" in done.stderr):
        succeed(done)
    server = Server()
    server.kill()
    server.folder = Path(name)
    server.url = cli("url", name, "--address", server.address).stdout.strip()
    server.start()
    return server.connect()


def says_the_archive_is_behind(server):
    """A slow force brings that about, and commits then rightly go without the archive."""
    log = server.log()
    return log.rfind("the archive is behind") > log.rfind("the archive has caught up")


class Writer:
    """Commits each value in turn, in the background, until one fails."""

    def __init__(self, server, part, values):
        self.confirmed = b""
        self._db = server.connect(timeout=HANG_TIME)
        self._thread = background(self._write, part, values)

    def _write(self, part, values):
        with contextlib.suppress(strake.Error):
            for value in values:
                with self._db.begin() as tx:
                    tx.write(part, value)
                self.confirmed = value

    def end(self):
        """For when the server is down, so that it writes nothing to the next."""
        self._db.close()
        self._thread.join()


def commit_that_stalls_in(part_of_database):
    archive = Path("archive").resolve()
    pause = Fault("pause", Path("db").resolve() / part_of_database)
    server = Server("--archive", archive, folder=Path("db"), launcher=pause.launcher)
    with server.connect() as db:
        [part] = make_objects(db, 1, b"earlier")
    succeed(server.cli("backup", "backup"))
    # Otherwise the log's cap may still be due, and stall ahead of the commit.
    server.stop()
    server.start()
    pause.begin()
    return server, pause, archive, part, Writer(server, part, [b"in flight"])


def test_first_round_is_shared_and_counts_for_nothing_alone():
    server, pause, archive, part, writer = commit_that_stalls_in("log/")
    assert within(HANG_TIME, lambda: b"in flight" in next(archive.glob("*/*.tail")).read_bytes())
    server.kill()
    pause.end()
    writer.end()
    assert not writer.confirmed
    assert read(restored(archive, "first"), part) == b"earlier"

    server.start()
    db = server.connect()
    assert read(db, part) == b"earlier"
    write(db, part, b"later")
    assert within(HANG_TIME, lambda: not says_the_archive_is_behind(server))
    assert read(restored(archive, "second"), part) == b"later"


def test_second_round_is_shared():
    server, _, archive, part, writer = commit_that_stalls_in("state")

    def archive_is_ahead():
        status = json.loads(server.cli("status", "--json").stdout)
        return status["archive"]["commit"] > status["commit"]

    assert within(HANG_TIME, archive_is_ahead)
    assert read(restored(archive, "restored"), part) == b"in flight"
    assert not writer.confirmed


def test_power_cuts_under_load():
    disk = real_disk("mkfs.ext4", "-q")
    archive = disk.resolve() / "archive"
    server = Server("--archive", archive, folder=disk / "db")
    parts = make_objects(server.connect(), 4, bytes(8))
    succeed(server.cli("backup", "backup"))
    values = (n.to_bytes(8, "big") + os.urandom(2000) for n in itertools.count(1))

    turns_in_step = 0
    for turn in range(12):
        some = list(itertools.islice(values, 4000))
        writers = [Writer(server, part, some) for part in parts]
        enough = some[20 * (turn + 1)]
        for writer in writers:
            require(within(HANG_TIME, lambda w=writer, e=enough: w.confirmed > e), "commits")
        server.kill()
        cut_power(disk)
        for writer in writers:
            writer.end()
        behind = says_the_archive_is_behind(server)

        copy = restored(archive, f"restored-{turn}", behind=behind)
        server.start()
        db = server.connect()
        for part, writer in zip(parts, writers, strict=True):
            assert writer.confirmed <= read(db if behind else copy, part)
            assert read(copy, part) <= read(db, part)
        turns_in_step += not behind
        if turns_in_step == 3:
            break
    assert turns_in_step == 3
    assert not list(archive.glob("*/*.damaged"))
