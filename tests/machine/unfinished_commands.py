"""A command that loses its server after a commit does not say that nothing was committed."""

import subprocess

from harness import (
    BIN,
    HANG_TIME,
    MIB,
    Fault,
    Server,
    ending,
    make_objects,
    patient_cli,
    require,
    write,
)
from relay import Relay, make_bulk

INCOMPLETE = 23  # An exit code.


def cut_off(server, after_bytes, *arguments):
    """Runs a command that gets only so many bytes from the server. Gives its code and output."""
    relay = Relay(server)
    relay.hold_after = after_bytes
    command = [BIN / "strake", *arguments, "--url", relay.url]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    return ending(subprocess.Popen(command, text=True, **pipes), HANG_TIME)


def test_revert_in_parts():
    server = Server()
    db = server.connect(timeout=HANG_TIME)
    first, second = make_bulk(db, 2, 32 * MIB)  # Each fills a part.
    db.create_revision("A")
    write(db, first, b"new")
    write(db, second, b"new")
    code, output = cut_off(server, 48 * MIB, "revert", "parts", "--to", "A", "--in-parts")
    sizes = db.view(lambda view: [view.size(first), view.size(second)])
    require(sizes == [32 * MIB, 3], "one part of two to be reverted")
    assert code == INCOMPLETE, output


def test_revert_whose_first_part_is_not_answered():
    stall = Fault("pause", "log/")
    server = Server(launcher=stall.launcher)
    db = server.connect(timeout=HANG_TIME)
    [part] = make_objects(db)
    db.create_revision("A")
    write(db, part, b"new")
    stall.begin()
    command = "revert", "parts", "--to", "A", "--in-parts", "--timeout", "1", "--url", server.url
    done = patient_cli(*command)
    assert done.returncode == INCOMPLETE, done.stderr


def test_putting_back_what_is_set_aside():
    server = Server()
    make_bulk(server.connect(timeout=HANG_TIME), 4000, 1000)
    code, output = cut_off(server, MIB, "lost", "--put-back")  # It reads all, for unlisted chunks.
    assert code == INCOMPLETE, output
