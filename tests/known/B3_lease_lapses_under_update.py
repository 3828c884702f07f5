"""An update that dwells on cached objects does not lose to an edit of another object."""

import time

import strake
from harness import Server, make_objects, write
from relay import Relay


def test_edit_on_the_same_page():
    server = Server()
    near, far = server.connect(), strake.connect(Relay(server, delay=0.025).url)
    other, *parts = make_objects(far, 101)
    far.view(lambda view: view.read_many(parts))
    with far.begin() as tx:
        for number, part in enumerate(parts):
            tx.read(part)
            time.sleep(0.015)
            if number == 70:
                write(near, other, b"edited")
        tx.write(parts[0], b"total")
