"""Reads of the page file that fail for a while cost nothing once they succeed again."""

import contextlib
import json
import os

import strake
from harness import HANG_TIME, MIB, Fault, Server, make_objects, read, within
from stuck_sector import READING_THREADS, ColdServer


def cleaned(server):
    return within(HANG_TIME, lambda: server.status()["store"]["cleaner_lag_bytes"] == 0)


def test_n5_health_returns_with_the_next_read():
    errors = Fault("bad-read", "pages/images")
    server = Server(launcher=errors.launcher)
    db = server.connect(timeout=HANG_TIME)
    [bolt] = make_objects(db, 1, b"bolt")
    commit = server.status()["commit"]
    make_objects(db, 20, bytes(MIB), "filler")  # So that a checkpoint is worth writing.
    assert within(HANG_TIME, lambda: server.status()["store"]["checkpoint"] >= commit)
    assert cleaned(server)
    server.kill()

    errors.begin()
    server.start()
    with contextlib.suppress(strake.Unavailable):
        read(server.connect(timeout=2), bolt)
    assert within(HANG_TIME, lambda: "cannot read" in str(server.status()["problems"]))
    errors.end()
    assert read(server.connect(timeout=HANG_TIME), bolt) == b"bolt"
    assert within(HANG_TIME, lambda: not server.status()["problems"])


def test_h4_many_patches_in_the_log():
    errors = Fault("bad-read", "pages/images")
    server = Server(launcher=errors.launcher)
    db = server.connect(timeout=HANG_TIME)
    data = bytearray(os.urandom(200_000))
    [large] = make_objects(db, 1, data)
    commit = server.status()["commit"]
    make_objects(db, 20, bytes(MIB), "filler")  # So that a checkpoint is worth writing.
    assert within(HANG_TIME, lambda: server.status()["store"]["checkpoint"] >= commit)
    for turn in range(100):
        data[turn : turn + 30_000] = patch = os.urandom(30_000)
        db.update(lambda tx, turn=turn, patch=patch: tx.patch(large, turn, patch))
    server.kill()

    errors.begin()
    server.start()
    assert cleaned(server)
    errors.end()
    assert read(server.connect(timeout=HANG_TIME), large) == data
    assert within(HANG_TIME, lambda: not server.status()["problems"])
    server.kill()
    server.start()
    assert read(server.connect(timeout=HANG_TIME), large) == data


def test_as3_status_and_outcome_do_not_wait_for_the_page_file():
    server = ColdServer("stuck-disk")
    server.gather_a_crowd(server.popular, stuck=READING_THREADS)
    db = server.connect(timeout=HANG_TIME)
    assert db.outcome(db.new_transaction_id()).outcome == strake.Outcome.aborted
    assert json.loads(db.status_json())["commit"] > 0


def test_as3_a_crowd_at_a_slow_sector_delays_no_other_read():
    server = ColdServer("stuck-sector")
    server.gather_a_crowd(server.popular[:1] * 2 * READING_THREADS, stuck=1)
    assert read(server.connect(timeout=HANG_TIME), server.other) == b"0"
    server.fault.end()
    assert within(HANG_TIME, lambda: server.answers == [b"0"] * 2 * READING_THREADS)
