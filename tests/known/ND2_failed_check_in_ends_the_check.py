"""A check-in that did not commit leaves the connection's saves relying on the check-out."""

import contextlib

import strake
from harness import Server, make_objects, read, require, write
from relay import Relay
from server import patiently


def test_then_it_is_forgotten(control=False):
    server = Server()
    relay = Relay(server, server.account("ana", "read-write"))
    ben, ana = server.connect(), patiently(lambda: strake.connect(relay.url, timeout=2))
    [part] = make_objects(ben)
    number = ana.check_out(part)
    draft, doubt = read(ana, part) + b" Ana", None
    if not control:
        relay.cut.add("up")
        try:
            ana.check_in(number)
        except strake.OutcomeUnknown as error:
            doubt = error
        require(doubt, "a check-in that is not answered")
        require(ben.outcome(doubt.id).outcome == strake.Outcome.aborted, "it to have aborted")
    relay.reset()
    relay.cut.clear()
    require([one.number for one in patiently(ana.check_outs)] == [number], "it to stand")
    ben.forget_check_out(number)
    write(ben, part, b"Ben")
    with contextlib.suppress(strake.ClaimLost):
        write(ana, part, draft)
    assert read(ben, part) == b"Ben", "the old draft has replaced Ben's edit"
