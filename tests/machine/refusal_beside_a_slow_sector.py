"""A save that does not fit is refused while the server waits for a slow bad sector."""

from pathlib import Path

import strake
from harness import (
    HANG_TIME,
    MIB,
    Fault,
    Server,
    make_objects,
    read,
    replace_stored,
    require,
    small_disk,
    within,
)
from stuck_sector import mark_of, marked, sectors_of

LARGEST_READ_OF_A_PAGE = MIB // 4  # Warming reads more at once.


def fails_with(error, function, *arguments):
    try:
        function(*arguments)
    except error:
        return True
    return False


def stuck_reads():
    return [int(size) for file in Path().glob("stuck-sector.on.*") if (size := file.read_text())]


def stopped_server(sector):
    """It has stored an object whose mark is in a sector that nothing else lies in."""
    server = Server(folder=small_disk("200m") / "db", memory="1GiB", launcher=sector.launcher)
    db = server.connect(timeout=HANG_TIME)
    [part] = make_objects(db, data=marked("a sound part", 16 << 10))
    commit = server.status()["commit"]
    make_objects(db, 12, bytes(MIB), "filler")
    stored = within(HANG_TIME, lambda: server.status()["store"]["checkpoint"] >= commit)
    require(stored, "a checkpoint")
    server.stop()
    return server, part


def expect_a_refusal(db):
    """The sector stays stuck for good."""
    assert fails_with(strake.StorageFull, make_objects, db, 90, bytes(MIB), "large")


def test_while_a_damaged_page_is_tried_again():
    sector = Fault("stuck-sector", "pages/images")
    server, part = stopped_server(sector)
    replace_stored(server, mark_of("a sound part").encode(), mark_of("a spoilt one").encode())
    server.start()
    db = server.connect(timeout=HANG_TIME)
    require(fails_with(strake.Corrupt, read, db, part), "the page to be damaged")
    sector.begin(sectors_of(server, "a spoilt one"))
    retried = within(HANG_TIME, lambda: any(n <= LARGEST_READ_OF_A_PAGE for n in stuck_reads()))
    require(retried, "the server to try it again")
    expect_a_refusal(db)


def test_while_the_cache_is_warmed():
    sector = Fault("stuck-sector", "pages/images")
    server, _ = stopped_server(sector)
    sector.begin(sectors_of(server, "a sound part"))
    server.start()
    warming = within(HANG_TIME, lambda: any(n > LARGEST_READ_OF_A_PAGE for n in stuck_reads()))
    require(warming, "the server to read its pages ahead")
    expect_a_refusal(server.connect(timeout=HANG_TIME))
