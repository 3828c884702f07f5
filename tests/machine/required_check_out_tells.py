"""NG4: the ClaimLost of a required check-out tells of its loss, as any other ClaimLost does."""

import contextlib

import strake
from harness import Server, make_objects, read, require, write


def test_then_a_narrower_check_out():
    server = Server()
    ben, ana = server.connect(), strake.connect(server.account("ana", "read-write"))
    [part] = make_objects(ben)
    [note] = make_objects(ben, file="notes")
    number = ana.check_out(files=ana.view(lambda view: view.file("parts")))
    ben.forget_check_out(number)
    write(ana, note, b"a note")
    with contextlib.suppress(strake.ClaimLost), ana.begin() as tx:
        tx.require_check_out(number)
        tx.write(part, b"draft")
    require(read(ben, part) == b"0", "the save to be refused")
    ana.check_out(part)
    write(ana, part, read(ana, part) + b" merged")
