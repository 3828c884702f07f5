"""NG3: a check-in that committed unanswered ends the check, even if its repeat is unanswered."""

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


def test_then_a_restart():
    server = Server()
    relay = Relay(server)
    ben, ana = server.connect(), patiently(lambda: strake.connect(relay.url, timeout=1))
    [part] = make_objects(ben)
    number = ana.check_out(part)
    relay.cut.add("down")
    for _ in range(2):
        require(is_unanswered(ana.check_in, number), "a check-in that is not answered")
    require(within(HANG_TIME, lambda: not ben.check_outs()), "it to have committed")
    server.stop()
    relay.reset()
    relay.cut.clear()
    server.start()
    patiently(lambda: write(ana, part, b"Ana"))
