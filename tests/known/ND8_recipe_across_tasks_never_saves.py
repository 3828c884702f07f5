"""Once one task has merged and saved under a new claim, the next task may save on top of that."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import strake
from harness import Server, make_objects, read, require, write


def test_the_next_save(control=False):
    def task(function, *arguments):
        return (pool if control else ThreadPoolExecutor(1)).submit(function, *arguments).result()

    def merge():
        nonlocal claim
        with contextlib.suppress(strake.ClaimLost):
            write(db, part, b"old draft")
        claim = db.claim(part)
        write(db, part, read(db, part) + b" merged")

    server, pool = Server(), ThreadPoolExecutor(1)
    db, ben = server.connect(), server.connect()
    [part] = make_objects(db)
    claim = task(db.claim, part)
    server.stop()
    server.start()
    write(ben, part, b"Ben")
    task(merge)
    require(claim.held(), "the new claim to be held")
    task(write, db, part, b"Ben merged painted")
