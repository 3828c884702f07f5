"""A revert leaves alone a page on which nothing differs, though some of it is set aside."""

from harness import Server, make_objects, read, replace_stored, succeed, write
from operating import stop_with_pages_stored


def erased_keel():
    server = Server()
    db = server.connect()
    ids = make_objects(db, 2, b"the keel")
    stop_with_pages_stored(server)
    replace_stored(server, b"the keel", b"THE KEEL")
    server.start()
    succeed(server.cli("lost", "--erase"))
    return server, db, ids


def test_put_back(reverts=True):
    server, db, [keel, _] = erased_keel()
    revision = db.create_revision("before an experiment")
    if reverts:
        db.update(lambda tx: tx.revert("parts", revision))
    server.stop()
    replace_stored(server, b"THE KEEL", b"the keel")
    server.start()
    said = server.cli("lost", "--put-back").stdout
    assert read(db, keel) == b"the keel", said


def test_claim_of_an_unchanged_object():
    server, db, [keel, rib] = erased_keel()
    db.update(lambda tx: [tx.create_at(one, b"drawn again") for one in (keel, rib)])
    revision = db.create_revision("before an experiment")
    write(db, rib, b"experiment")
    with server.connect().claim(keel):
        db.update(lambda tx: tx.revert("parts", revision))
