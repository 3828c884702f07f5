"""A save of an old draft is refused, even if the program has let go of its lost claim."""

import contextlib

import strake
from harness import Server, make_objects, read, write


def test_after_a_restart():
    server = Server()
    db, ben = server.connect(), server.connect()
    [part] = make_objects(db)
    with db.claim(part):
        draft = read(db, part)
        server.stop()
        server.start()
        write(ben, part, b"Ben")
    with contextlib.suppress(strake.ClaimLost):
        write(db, part, draft + b" painted")
    assert read(ben, part) == b"Ben", "it overwrote Ben's work"
