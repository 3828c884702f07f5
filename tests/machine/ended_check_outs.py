"""A check-out that has gone refuses its connection's saves, unless it was checked in."""

import contextlib
import os

import strake
from harness import (
    MIB,
    Server,
    cli,
    fill,
    make_objects,
    read,
    replace_stored,
    require,
    small_disk,
    succeed,
    without_anchors,
    write,
)
from operating import serve_instead, stop_with_pages_stored


def expect_bens_edit_to_stay(ana, ben, part):
    with contextlib.suppress(strake.ClaimLost):
        write(ana, part, b"old draft")
    assert read(ben, part) == b"Ben", "the old draft has replaced Ben's edit"


def test_forgotten_before_4096_more():
    server = Server(folder=small_disk("1g") / "db")  # It forces 8,194 commits in turn.
    ben = server.connect()
    ana, leaver = (strake.connect(server.account(name, "read-write")) for name in ("ana", "leaver"))
    part, *others = make_objects(ben, 4097)
    numbers = [ana.check_out(part), *(leaver.check_out(other) for other in others)]
    for number in numbers:
        ben.forget_check_out(number)
    write(ben, part, b"Ben")
    expect_bens_edit_to_stay(ana, ben, part)


def test_forgotten_and_then_covered_by_one_of_its_file():
    def edit(tx):
        tx.require_check_out(number)
        tx.write(part, tx.read(part) + b"+")

    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    file = db.view(lambda view: view.file("parts"))
    server.connect().forget_check_out(db.check_out(part))
    number = db.check_out(files=file)
    db.update(edit)


def test_forgotten_before_a_restore():
    without_anchors()
    server = Server()
    ben, ana = server.connect(), strake.connect(server.account("ana", "read-write"))
    part, other = make_objects(ben, 2)
    succeed(server.cli("backup", "backup"))
    ben.forget_check_out(ana.check_out([part, other]))
    ana.check_in(ana.check_out(other))
    succeed(cli("restore", "backup", "restored"))
    serve_instead(server, "restored")
    write(ben, part, b"Ben")
    expect_bens_edit_to_stay(ana, ben, part)


def test_given_up_with_its_page():
    server = Server()
    ana, ben = (strake.connect(server.account(name, "read-write")) for name in ("ana", "ben"))
    [part] = make_objects(ana)
    ana.check_out(part, "bilge pump")
    stop_with_pages_stored(server)
    replace_stored(server, b"bilge pump", b"BILGE PUMP")
    (server.folder / "state/check-outs").unlink()
    server.start()
    done = server.cli("lost", "--erase")
    require(not ben.check_outs(), f"the check-outs to be given up: {done}")
    write(ben, part, b"Ben")
    expect_bens_edit_to_stay(ana, ben, part)


def test_checked_in_by_another_tool_before_a_backup():
    def edit(tx):
        tx.write(part, tx.read(part) + b"+")

    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    server.connect().check_in(db.check_out(part))
    db.update(edit)
    succeed(server.cli("backup", "backup"))
    succeed(cli("restore", "backup", "restored"))
    serve_instead(server, "restored")
    db.update(edit)


def test_checked_in_by_another_tool_on_a_full_disk():
    disk = small_disk("400M")
    server = Server(folder=disk / "db")
    db = server.connect()
    file = db.update(lambda tx: tx.create_file("block"))
    number = db.check_out(files=file)
    fill(disk)
    for data in os.urandom(MIB), b"x":
        with contextlib.suppress(strake.StorageFull):
            for _ in range(1000):
                db.update(lambda tx, data=data: tx.create(file, data))
    server.connect().check_in(number)
    assert not db.check_outs()
