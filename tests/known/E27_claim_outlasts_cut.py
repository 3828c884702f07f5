"""The claims of a client that is cut off are free within 10 s."""

import time

import strake
from harness import Server, make_objects, within
from relay import Relay


def test_one_way_cut_that_spreads():
    server = Server()
    relay = Relay(server)
    claim = strake.connect(relay.url).claim(make_objects(server.connect()))
    relay.cut.add("down")
    time.sleep(6)
    relay.cut.add("up")
    assert within(4.5, lambda: not server.status()["claims"]), "the claim stands after 10.5 s"
    del claim
