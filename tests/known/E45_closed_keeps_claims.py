"""Closing a connection ends it, and so its claims."""

from harness import Server, make_objects, within


def test_with_block():
    server = Server()
    with server.connect() as db:
        claim = db.claim(make_objects(db))
    assert within(12, lambda: not server.status()["claims"]), "the claim outlived its connection"
    del claim
