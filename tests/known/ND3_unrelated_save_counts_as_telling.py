"""A save elsewhere tells nobody of a forgotten check-out, so it does not help to excuse a draft."""

import contextlib

import strake
from harness import Server, make_objects, read, write


def test_then_a_narrower_check_out(control=False):
    server = Server()
    ben, ana = server.connect(), strake.connect(server.account("ana", "read-write"))
    [part] = make_objects(ben)
    [note] = make_objects(ben, file="notes")
    number = ana.check_out(files=ana.view(lambda view: view.file("parts")))
    draft = read(ana, part) + b" Ana"
    ben.forget_check_out(number)
    write(ben, part, b"Ben")
    if not control:
        write(ana, note, b"a note")
    ana.check_in(ana.check_out(part))
    with contextlib.suppress(strake.ClaimLost):
        write(ana, part, draft)
    assert read(ben, part) == b"Ben", "the old draft has replaced Ben's edit"
