"""NG3: a check-in that committed unanswered ends the check, even if its repeat is unanswered."""

import contextlib

import strake
from harness import HANG_TIME, Server, make_objects, require, within, write
from relay import Relay
from server import patiently


def is_unanswered(function, *arguments):
    try:
        function(*arguments)
    except strake.OutcomeUnknown:
        return True
    return False


def until_answered(function, *arguments):
    """A stall of the machine may use up the short timeout."""
    while True:
        with contextlib.suppress(strake.OutcomeUnknown):
            return patiently(lambda: function(*arguments))


def test_then_a_restart():
    server = Server()
    relay = Relay(server)
    ben, ana = server.connect(), patiently(lambda: strake.connect(relay.url, timeout=1))
    [part] = make_objects(ben)
    number = until_answered(ana.check_out, part)
    relay.cut.add("down")
    for _ in range(2):
        require(is_unanswered(ana.check_in, number), "a check-in that is not answered")
    ended = within(HANG_TIME, lambda: all(one.number != number for one in ben.check_outs()))
    require(ended, "it to have committed")
    server.stop()
    relay.reset()
    relay.cut.clear()
    server.start()
    until_answered(write, ana, part, b"Ana")
