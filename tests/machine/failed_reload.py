"""OB1: a read_many that raises gives no bytes, so it does not count as reading a change."""

import contextlib

import strake
from harness import Server, make_objects, read, require, write


def test_old_draft_after_a_failed_reload():
    server = Server()
    ana, ben = server.connect(), server.connect()
    part, neighbour = make_objects(ben, count=2, data=b"12 mm")
    claim = ana.claim(part)
    draft = read(ana, part) + b", painted"
    server.stop()
    server.start()
    write(ben, part, b"14 mm")
    ben.update(lambda tx: tx.erase(neighbour))
    require(not claim.held(), "the claim to be lost")
    claim = ana.claim(part)
    reloaded = None
    with contextlib.suppress(strake.NotFound):
        reloaded = ana.view(lambda view: view.read_many([part, neighbour]))
    require(reloaded is None, "the reload to fail")
    with contextlib.suppress(strake.ClaimLost):
        write(ana, part, draft)
    assert read(ben, part) == b"14 mm", "the old draft has replaced an edit that Ana never saw"
