"""`held()` ends, with an answer or an error, while other threads keep a slow link busy."""

import contextlib

import strake
from harness import Server, background, make_objects, require, within
from relay import Relay


def test_beside_four_readers():
    server = Server()
    near = server.connect()
    [claimed] = make_objects(near, file="claimed")
    unread, done = make_objects(near, 60, bytes(400_000)), []
    relay = Relay(server)
    db = strake.connect(relay.url, timeout=10)
    claim = db.claim(claimed)
    relay.rate["down"] = 64_000

    def read_on():
        view = db.begin_view()
        while unread:
            done.append(view.read(unread.pop()))

    def ask():
        with contextlib.suppress(strake.Unavailable):
            claim.held()

    for _ in range(4):
        background(read_on)
    require(within(30, lambda: done), "a first read")
    asker = background(ask)
    asker.join(55)
    assert not asker.is_alive(), f"held() has not returned after 55 s and {len(done)} reads"
