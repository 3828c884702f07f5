"""What a thread read after one loss of its claim does not excuse a change made at the next."""

import contextlib

import strake
from harness import Server, make_objects, read, require, write


def expect_bens_undo_to_stay(told, control):
    def restart():
        server.stop()
        server.start()
        read(ana, other)

    server = Server()
    ana, ben = server.connect(), server.connect()
    [part] = make_objects(ben, data=b"12 mm")
    [other] = make_objects(ben, file="others")
    claim = ana.claim(part)
    if not control:
        restart()
        require(not claim.held(), "the claim to be lost")
        claim = ana.claim(part)
    draft = read(ana, part) + b", with a hole"
    write(ana, part, draft)
    restart()
    write(ben, part, b"12 mm")
    require(not told or not claim.held(), "the claim to be lost again")
    claim = ana.claim(part)
    with contextlib.suppress(strake.ClaimLost):
        write(ana, part, draft + b", painted")
    assert read(ben, part) == b"12 mm", "the old draft has replaced Ben's edit"


def test_untold(control=False):
    expect_bens_undo_to_stay(False, control)


def test_told(control=False):
    expect_bens_undo_to_stay(True, control)
