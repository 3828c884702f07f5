"""A client that is alive and hears keeps its session, and any other loses it within 10 s."""

import contextlib
import math
import os
import time

import strake
from harness import (
    HANG_TIME,
    Fault,
    Server,
    Stopwatch,
    background,
    expect_good_end,
    make_objects,
    read,
    skip_without,
    within,
    write,
)
from relay import Relay

HARMLESS_STALL = 4  # A client gives up after 8 s of silence, and the slowest relay here takes 2 s.


@contextlib.contextmanager
def unless_the_machine_stalls():
    """A session rightly ends if everything stands still, so a failure then proves nothing."""
    began, watch = time.monotonic(), Stopwatch()
    try:
        yield
    except (AssertionError, strake.Error):
        stalled = time.monotonic() - began - watch.seconds
        skip_without(stalled < HARMLESS_STALL, f"a machine that does not stall for {stalled:.0f} s")
        raise


@unless_the_machine_stalls()
def test_e25_read_waits_9_seconds_for_the_disk():
    stall = Fault("stall", "/db/pages/")
    server = Server(memory="16MiB", launcher=stall.launcher)
    parts = make_objects(server.connect(), 20_000, bytes(1800))
    server.stop()
    server.start()
    db = server.connect(timeout=HANG_TIME)
    claim = db.claim(parts[0])
    stall.begin()
    found = []
    reader = background(lambda: found.extend(read(db, part) for part in parts[::1000]))
    time.sleep(9)
    assert reader.is_alive(), "no read needed the disk"
    stall.end()
    reader.join()
    assert found == [bytes(1800)] * 20
    assert claim.held()
    assert db.counters().sessions == 1


def slowed(way, rate):
    """A server, a drawing, and a client whose link was fast when it last carried one."""
    server = Server()
    old, drawing = make_objects(server.connect(), 2, os.urandom(300_000))
    relay = Relay(server)
    db = strake.connect(relay.url, timeout=HANG_TIME)
    write(db, old, read(db, old) * 10)
    time.sleep(1.5)
    relay.rate[way] = rate
    return server, drawing, db


@unless_the_machine_stalls()
def test_e26_read_at_200_kbit():
    server, drawing, db = slowed("down", 25_000)
    assert read(db, drawing) == read(server.connect(), drawing)
    assert db.counters().sessions == 1


@unless_the_machine_stalls()
def test_ba1_claim_outlives_a_fall_to_64_kbit_in_mid_reply():
    server, drawing = Server(), os.urandom(8_000_000)
    [part] = make_objects(server.connect(), 1, drawing)
    relay = Relay(server)
    db = strake.connect(relay.url, timeout=HANG_TIME)
    claim, found = db.claim(part), []
    relay.hold_after = len(drawing) // 2
    reader = background(lambda: found.append(read(db, part)))
    assert within(HANG_TIME, relay.is_holding)
    relay.rate["down"], relay.hold_after = 8000, math.inf
    Stopwatch().wait_for(13)
    relay.rate["down"] = math.inf
    reader.join()
    assert found == [drawing]
    assert claim.held()
    assert db.counters().sessions == 1


@unless_the_machine_stalls()
def test_e26_save_at_200_kbit():
    server, drawing, db = slowed("up", 25_000)
    data = os.urandom(300_000)
    write(db, drawing, data)
    assert read(server.connect(), drawing) == data
    assert db.counters().sessions == 1


@unless_the_machine_stalls()
def test_k5_relay_of_32_kbit_keeps_its_window_shut():
    server = Server()
    data = os.urandom(4_000_000)
    [drawing] = make_objects(server.connect(), 1, data)
    relay = Relay(server, backlog=1)
    db = strake.connect(relay.url, timeout=HANG_TIME)
    claim = db.claim(drawing)
    relay.rate["down"] = 4000
    found = []
    reader = background(lambda: found.append(read(db, drawing)))
    time.sleep(36)
    del relay.rate["down"]
    reader.join()
    assert db.counters().sessions == 1
    assert claim.held()
    assert found == [data]


def test_k5_save_outlives_a_collapse_of_its_link():
    server = Server()
    other = server.connect()
    count, drawing = make_objects(other, 2, b"")
    relay = Relay(server)
    db = strake.connect(relay.url, timeout=HANG_TIME)
    data = os.urandom(200_000)
    write(db, drawing, bytes(4_000_000))  # The window is wide open.
    relay.rate["up"] = 8000

    def save(tx):
        tx.write(count, bytes(tx.read(count)) + b"+")
        tx.write(drawing, data)

    db.update(save)
    assert (read(other, count), read(other, drawing)) == (b"+", data)


@unless_the_machine_stalls()
def test_first_save_through_a_tunnel_of_400_kbit():
    server = Server()
    [drawing] = make_objects(server.connect())
    relay = Relay(server, tunnel=True)
    relay.rate["up"] = 50_000
    db = strake.connect(relay.url, timeout=HANG_TIME)
    claim, data = db.claim(drawing), os.urandom(600_000)
    write(db, drawing, data)
    assert read(server.connect(), drawing) == data
    assert claim.held()
    assert db.counters().sessions == 1


SAVER_WITHOUT_FILES = """
import resource
db = strake.connect(sys.argv[1], timeout=100)
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
db.update(lambda tx: tx.write(int(sys.argv[2]), os.urandom(600_000)))
assert db.counters().sessions == 1
"""


@unless_the_machine_stalls()
def test_slow_save_needs_no_further_open_file():
    server = Server()
    [drawing] = make_objects(server.connect())
    relay = Relay(server)
    relay.rate["up"] = 50_000
    expect_good_end(server.python(SAVER_WITHOUT_FILES, relay.url, drawing))


def test_e27_one_way_cut_that_spreads():
    server = Server()
    relay = Relay(server)
    parts = make_objects(server.connect())
    other = server.connect()
    claim = strake.connect(relay.url).claim(parts)
    relay.cut.add("down")
    watch = Stopwatch()
    watch.wait_for(6)
    relay.cut.add("up")
    watch.wait_for(10)
    assert other.claim(parts).held()
    assert not claim.held()


SAVES_A_LOT = """
db = strake.connect(sys.argv[1])
claim = db.claim(int(sys.argv[2]))
db.update(lambda tx: tx.write(int(sys.argv[2]), bytes(8_000_000)))
"""


def test_e27_killed_while_a_relay_holds_its_save():
    server = Server()
    relay = Relay(server)
    relay.rate["up"] = 50_000
    [part] = make_objects(server.connect())
    other = server.connect()
    client = server.python(SAVES_A_LOT, relay.url, part)
    assert within(HANG_TIME, lambda: server.status()["claims"])
    time.sleep(2)
    client.kill()
    client.wait()
    Stopwatch().wait_for(10)
    assert other.claim(part).held()
