"""However full a page has become, its backup restores and its dump loads."""

import contextlib
import json
import os
from pathlib import Path

import strake
from harness import (
    HANG_TIME,
    MIB,
    Fault,
    Server,
    cli,
    make_objects,
    places_of,
    read,
    succeed,
    within,
    write,
)

TINY = b"sixteen bytes..."  # No larger than a stub, so it stays on its page however full that is.
PER_MIB = MIB // (len(TINY) + 8)


def dump(server):
    return succeed(server.cli("dump")).splitlines()


def objects(lines):
    return [line for line in lines if '"object"' in line]


def serve(server, folder):
    server.stop()
    server.folder = Path(folder).resolve()
    server.url = succeed(cli("url", folder, "--address", server.address))
    server.start()


def load_one_page(server, count):
    """Returns an object that `count` others follow. A million ids of its page are handed out."""
    (first,) = make_objects(server.connect(timeout=HANG_TIME), data=b"the keel")
    *lines, end = map(json.loads, dump(server))
    [line for line in lines if line["type"] == "extent"][-1]["next_serial"] = 1 << 20
    tiny = {"type": "object", "file": lines[-1]["file"], "bytes": TINY.decode()}
    lines += ({**tiny, "id": str(first + 1 + n)} for n in range(count))
    Path("made").write_text("\n".join(map(json.dumps, [*lines, {"type": end["type"]}])))
    succeed(cli("load", "made", "first"))
    serve(server, "first")
    return first


def create(db, first, count, data=TINY):
    db.update(lambda tx: [tx.create_at(first + n, data) for n in range(count)])


def expect_copies(server):
    lines = dump(server)
    succeed(server.cli("backup", Path("backup").resolve()))
    succeed(cli("restore", "backup", "restored"))
    Path("dump").write_text("\n".join(lines))
    succeed(cli("load", "dump", "loaded"))
    for folder in "restored", "loaded":
        succeed(cli("verify", folder))
        serve(server, folder)
        assert objects(dump(server)) == objects(lines)


def test_one_that_is_past_the_limit_already():
    server = Server()
    load_one_page(server, 7 * PER_MIB)  # As 0.2.0 may have mended it.
    expect_copies(server)


def test_one_whose_first_objects_were_crowded_off_it():
    server = Server()
    first = load_one_page(server, 0)
    db = server.connect(timeout=HANG_TIME)
    top = first + 100
    create(db, top, 3 * PER_MIB)
    top += 3 * PER_MIB
    read(db, first)  # So the client knows how full the page is.
    create(db, first + 1, 8, bytes(2000))
    for count in 10_000, 1000, 100:
        with contextlib.suppress(strake.LimitExceeded):
            while True:
                create(db, top, count)
                top += count
    expect_copies(server)


def test_one_that_is_filled_while_it_is_damaged():
    errors = Fault("bad-sectors", "pages/images")
    server = Server(memory="32MiB", launcher=errors.launcher)
    first = load_one_page(server, 3 * PER_MIB)
    db, commit = server.connect(timeout=HANG_TIME), server.status()["commit"]
    (filler,) = make_objects(db, file="filler")
    while server.status()["store"]["checkpoint"] <= commit:
        write(db, filler, os.urandom(8 * MIB))
    read(db, first)  # From now on the client has it, whole.
    server.kill()
    errors.begin(f"{at} the keel" for at in places_of(server, b"the keel"))
    server.start()
    assert server.cli("lost").returncode != 0

    top = first + 4 * PER_MIB
    try:
        create(db, top, 2 * PER_MIB)
    except strake.LimitExceeded:
        create(db, top, PER_MIB // 2)
    else:
        raise AssertionError("the page will be too large once it is mended")
    errors.end()
    assert within(HANG_TIME, lambda: server.cli("lost").returncode == 0)
    expect_copies(server)
