"""The connection that took a forgotten check-out cannot save an old draft over another's edit."""

import contextlib

import strake
from harness import Server, cli, make_objects, read, succeed, write
from operating import serve_instead


def expect_bens_edit_to_stay(ana, ben, part):
    with contextlib.suppress(strake.ClaimLost):
        write(ana, part, b"old draft")
    assert read(ben, part) == b"Ben", "the old draft has replaced Ben's edit"


def test_after_4096_more_are_forgotten(more=4096):
    server = Server()
    ben = server.connect()
    ana, leaver = (strake.connect(server.account(name, "read-write")) for name in ("ana", "leaver"))
    part, *others = make_objects(ben, 1 + more)
    numbers = [ana.check_out(part), *(leaver.check_out(other) for other in others)]
    for number in numbers:
        ben.forget_check_out(number)
    write(ben, part, b"Ben")
    expect_bens_edit_to_stay(ana, ben, part)


def test_after_a_restore(lists=True):
    server = Server()
    ben, ana = server.connect(), strake.connect(server.account("ana", "read-write"))
    part, other = make_objects(ben, 2)
    succeed(server.cli("backup", "backup"))
    ben.forget_check_out(ana.check_out([part, other]))
    if lists:
        ana.check_in(ana.check_out(other))  # Her library sees that the first one has gone.
    succeed(cli("restore", "backup", "restored"))
    serve_instead(server, "restored")
    write(ben, part, b"Ben")
    expect_bens_edit_to_stay(ana, ben, part)
