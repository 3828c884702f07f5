"""--memory bounds the server's resident memory."""

import os
import zlib
from pathlib import Path

from E48_memory_never_returned import growth_over_dropped_files
from harness import (
    BIN,
    HANG_TIME,
    MIB,
    Server,
    Stopwatch,
    attempt,
    expect_good_end,
    make_objects,
    read,
    require,
    skip_without,
    within,
    write,
)
from U4_memory_exceeded import save_at_once

LARGE_COMMIT = """
db = strake.connect(url, timeout=100)
db.update(lambda tx: tx.create(tx.create_file(sys.argv[1]), bytes(50 << 20)))
"""


def expect_within(server, most):
    """Freed memory goes back to the system only once the bound is near, so a peak may pass it."""
    peak = server.peak_memory()
    assert peak < most, f"{peak:.0f} MiB under a bound of {server.memory}"


def test_large_commits():
    server = Server(memory="128MiB")
    watch = Stopwatch()
    for client in [server.python(LARGE_COMMIT, name) for name in range(6)]:
        expect_good_end(client)
    # A commit that pauses for a second loses its turn to arrive.
    skip_without(watch.longest_stall < 0.9, "a machine that does not stall for a second")
    expect_within(server, 160)


def test_hundreds_of_large_commits():
    server = Server(memory="128MiB")
    save_at_once([server.connect(timeout=100) for _ in range(200)], 4 * MIB)
    assert server.peak_memory() < 160, f"{server.peak_memory():.0f} MiB under a bound of 128"


def archive_one_save(mebibytes):
    server = Server("--archive", Path("archive").resolve(), memory="256MiB")
    make_objects(server.connect(timeout=HANG_TIME), mebibytes, bytes(MIB))
    commit = server.status()["commit"]
    archived = within(HANG_TIME, lambda: server.status()["archive"]["commit"] >= commit)
    require(archived, "the archive to catch up")
    return server


def test_archived_commit_of_nearly_half():
    server = archive_one_save(110)
    expect_within(server, 290)
    server.kill()
    server.start()
    expect_within(server, 290)


def test_archived_commit():
    expect_within(archive_one_save(80), 290)


def test_busy_clients():
    server = Server(memory="192MiB")
    for words in ("load --objects 500000", "run yard --clients 100 --seconds 5"):
        done = attempt(BIN / "strake-bench", *words.split(), env={"STRAKE_URL": server.url})
        assert done.returncode == 0, done.stderr
    expect_within(server, 250)


def test_restart_with_less():
    server = Server(memory="2GiB")
    db = server.connect()
    parts = [make_objects(db, data=bytes(2 * MIB), file=str(name))[0] for name in range(120)]
    sums = []
    for part in parts:
        data = os.urandom(2 * MIB)
        write(db, part, data)
        sums.append(zlib.crc32(data))
    server.kill()
    server.memory = "128MiB"
    server.start()
    expect_within(server, 160)
    assert [zlib.crc32(read(db, part)) for part in parts] == sums


def test_dropped_files():
    grown = growth_over_dropped_files(24000)
    assert grown < 32, f"24,000 dropped files hold {grown:.0f} MiB"


def test_allocator_settings_of_the_machine():
    settings = "MALLOC_CONF=narenas:8,dirty_decay_ms:-1"
    server = Server(memory="512MiB", launcher=("env", settings))
    db = server.connect()
    for round_number, size in enumerate([1500] * 15 + [60_000] * 15 + [7000] * 15):
        make_objects(db, 16 * MIB // size, os.urandom(size), file=str(round_number))
    expect_within(server, 560)
