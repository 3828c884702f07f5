"""What an operator does to a single server, and what its disks do to it."""

import contextlib
import os
from pathlib import Path

from harness import HANG_TIME, MIB, Server, cli, make_objects, require, succeed, within, write

NOT_REQUIRED = "--archive-required=false"  # Commits go on without the archive.


def archived(*flags, **options):
    """A healthy server with the folders `archive` and `backup`, in which "part" is "old"."""
    server = Server("--archive", Path("archive").resolve(), *flags, **options)
    await_logged_archive()
    put(server, "old")
    succeed(server.cli("backup", "backup"))
    require(within(HANG_TIME, lambda: server.health() == "ok"), "a sound archive")
    return server


def await_logged_archive():
    """A start logs its new archive once it serves, and an earlier backup lacks that record."""
    archive = Path("archive").resolve()

    def has_the_record():
        return any(bytes(archive) in file.read_bytes() for file in archive.glob("*/*.log"))

    require(within(HANG_TIME, has_the_record), "the archive's path in the log")


def put(server, value):
    return succeed(server.cli("put", "part", input=value))


def restore(folder, **options):
    return cli("restore", "backup", folder, "--archive", "archive", **options)


def restore_short(folder, **options):
    """From a backup that a later history's commits have left behind."""
    done = restore(folder, **options)
    assert done.returncode == 23 and "went on as history" in done.stderr, done


def remove_tenures(archive="archive"):
    """Release 0.3 did not record who had the archive."""
    for tenure in Path(archive).glob("tenure-*"):
        tenure.unlink()


def serve_instead(server, folder, *flags):
    """At the same address."""
    server.stop()
    server.folder, server.flags = Path(folder).resolve(), flags
    server.start()


def set_archive(folder, archive, code=0):
    """Gives the flags that name it. The exit code is 23 if the earlier one cannot be told."""
    done = cli("archive", "set", folder, archive)
    require(done.returncode == code, f"{done.args} to exit with {code}: {done.stderr}")
    return "--archive", Path(archive).absolute()


@contextlib.contextmanager
def unrecognised(server, archive="archive"):
    """Meanwhile the stopped server may start, and mark its archive, but cannot archive there."""
    [identity] = Path(archive).glob("identity-*")
    hidden = identity.rename(identity.with_name("hidden"))
    succeed(cli("archive", "skip", server.folder))
    yield
    hidden.rename(identity)


def await_mark(archive="archive"):
    """A commit waits for the mark only so long, which a stall can use up."""
    assert within(HANG_TIME, lambda: "was behind" in cli("verify", archive).stdout), "no mark"


def part_in(folder):
    server = Server()
    serve_instead(server, folder)
    return succeed(cli("get", "part", "--url", succeed(cli("url", folder))))


def expect_whole_or_warned(value, folder="restored"):
    done = restore(folder)
    if done.returncode == 0 and not done.stderr:
        assert (found := part_in(folder)) == value, f"it restored {found!r}, with no warning"


def stop_with_pages_stored(server):
    """So that the next start replays nothing that has been saved so far."""
    commit = server.status()["commit"]
    with server.connect() as db:
        [filler] = make_objects(db, file=f"filler after {commit}")
        for _ in range(20):
            write(db, filler, os.urandom(2 * MIB))
    stored = within(HANG_TIME, lambda: server.status()["store"]["checkpoint"] > commit)
    require(stored, "a checkpoint")
    server.stop()


def flip(file, *places):
    """Damages those bytes, or mends them again."""
    with file.open("r+b", buffering=0) as opened:
        for place in places:
            [byte] = os.pread(opened.fileno(), 1, place)
            os.pwrite(opened.fileno(), bytes([byte ^ 0xFF]), place)
        os.fsync(opened.fileno())


def starts_on(server, folder, *flags):
    """As serve_instead, where a refusal is allowed."""
    try:
        serve_instead(server, folder, *flags)
    except AssertionError:
        return False
    return True


def refusal_of(server, code=19):
    """What a stopped server says as it refuses to start, with that exit code."""
    assert not starts_on(server, server.folder, *server.flags), "it is served"
    assert server.process.returncode == code, server.log()
    return server.log()


def replace_by_a_restore(server):
    """Returns the folder that it had. In the new history, "part" is "confirmed"."""
    earlier = server.folder
    server.stop()
    succeed(restore("new"))
    serve_instead(server, "new", *server.flags)
    put(server, "confirmed")
    server.stop()
    return earlier
