"""After AlreadyExists, an update carries on as if the call had not been made."""

import contextlib

import strake
from harness import Server, make_objects, write


def test_it_reads_on_when_overruled(names=("free", "taken")):
    server = Server()
    db, other = server.connect(), server.connect()
    part, neighbour = make_objects(other, 2)
    other.update(lambda tx: tx.bind("taken", part))
    tx = db.begin()
    tx.read(part)
    with contextlib.suppress(strake.AlreadyExists):
        tx.bind_many(dict.fromkeys(names, part))
    write(other, part, b"1")
    try:
        tx.read(neighbour)
        tx.commit()
    except strake.Conflict as error:
        raise AssertionError(f"it has written nothing, but got Conflict: {error}") from error
