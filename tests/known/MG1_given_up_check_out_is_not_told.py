"""A connection is told when `lost --erase` has ended its check-out, before its draft is saved."""

import contextlib

import strake
from harness import Server, make_objects, read, replace_stored, require, write
from operating import stop_with_pages_stored


def test_old_draft():
    server = Server()
    ana, ben = (strake.connect(server.account(name, "read-write")) for name in ("ana", "ben"))
    [part] = make_objects(ana)
    ana.check_out(part, "bilge pump")
    draft = read(ana, part) + b" Ana"
    stop_with_pages_stored(server)
    replace_stored(server, b"bilge pump", b"BILGE PUMP")
    server.start()
    done = server.cli("lost", "--erase")
    require(not ben.check_outs(), f"the check-outs to be given up: {done}")
    write(ben, part, b"Ben")
    with contextlib.suppress(strake.ClaimLost):
        write(ana, part, draft)
    assert read(ben, part) == b"Ben", "the old draft has replaced Ben's edit"
