"""NG2: what the claim's thread read before a change and its undo does not count as merging them."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import strake
from harness import Server, make_objects, read, require, write


def test_draft_of_what_was_undone():
    server, worker = Server(), ThreadPoolExecutor(1)
    ana, ben = server.connect(), server.connect()
    [part] = make_objects(ben, data=b"12 mm")
    claim = ana.claim(part)
    make_objects(ben, file="others")
    server.stop()
    server.start()
    read(ana, part)
    write(ben, part, b"14 mm")
    draft = worker.submit(read, ana, part).result() + b", painted"
    write(ben, part, b"12 mm")
    require(not claim.held(), "the claim to be lost")
    claim = ana.claim(part)
    with contextlib.suppress(strake.ClaimLost):
        worker.submit(write, ana, part, draft).result()
    assert read(ben, part) == b"12 mm", "the old draft has replaced Ben's undo"
