"""A check-in that committed unanswered ends the check, even if its repeat is unanswered too."""

import strake
from harness import Server, make_objects, require, write
from relay import Relay
from server import patiently


def is_unanswered(function, *arguments):
    try:
        function(*arguments)
    except strake.OutcomeUnknown:
        return True
    return False


def test_then_a_restart(control=False):
    server = Server()
    relay = Relay(server)
    ben, ana = server.connect(), patiently(lambda: strake.connect(relay.url, timeout=1))
    [part] = make_objects(ben)
    number = ana.check_out(part)
    relay.cut.add("down")
    for _ in range(1 if control else 2):
        require(is_unanswered(ana.check_in, number), "a check-in that is not answered")
    require(not ben.check_outs(), "it to have committed")
    server.stop()
    relay.reset()
    relay.cut.clear()
    server.start()
    patiently(lambda: write(ana, part, b"Ana"))
