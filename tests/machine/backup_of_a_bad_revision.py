"""A backup has a revision whose page reads badly for a moment, and never lacks one in silence."""

import json
import math
import subprocess
from pathlib import Path

from harness import (
    BIN,
    HANG_TIME,
    Fault,
    Server,
    expect_good_end,
    make_objects,
    places_of,
    require,
    within,
    write,
)
from operating import stop_with_pages_stored
from relay import Relay

INCOMPLETE = 23  # An exit code.


def server_with_a_bad_revision(*flags):
    errors = Fault("bad-sectors", "pages/images")
    server = Server(*flags, launcher=errors.launcher)
    with server.connect(timeout=HANG_TIME) as db:
        [part] = make_objects(db, data=b"as built".center(30_000))  # It has the sector to itself.
        db.create_revision("A")
        write(db, part, b"new")
    stop_with_pages_stored(server)
    errors.begin(f"{at} as built" for at in places_of(server, b"as built"))
    server.start()
    return server, errors


def test_a_bad_read_is_tried_again():
    server, errors = server_with_a_bad_revision()
    db, relay = server.connect(timeout=HANG_TIME), Relay(server)

    def has_read_badly():
        if "damaged" in str(json.loads(db.status_json())["problems"]):
            return True
        while relay.is_holding():  # The backup gets one more answer.
            relay.hold_after += 8
        return False

    relay.hold_after = 0
    command = [BIN / "strake", "backup", "backup", "--url", relay.url, "--timeout", str(HANG_TIME)]
    backup = subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    require(within(HANG_TIME, has_read_badly), "a read to fail")
    errors.end()
    relay.hold_after = math.inf
    assert "revision" not in expect_good_end(backup)


def test_one_that_lacks_it_clears_no_problem():
    server, _ = server_with_a_bad_revision("--archive", Path("archive").resolve())
    done = server.cli("backup", "backup")
    assert done.returncode == INCOMPLETE, done
    server.stop()
    server.start()
    assert within(HANG_TIME, lambda: "no backup" in str(server.status()["problems"]))
