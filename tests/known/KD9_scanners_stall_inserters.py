"""Updates that scan the end of an index do not starve those that insert there."""

import math
import time

from crowd import Crowd, Ledger
from harness import Server


def test_that_also_append():
    server = Server()
    ledger = Ledger(server.connect())
    appenders = Crowd(server, 50, 200, ledger.append)
    Crowd(server, 100, math.inf, ledger.read_and_append)
    time.sleep(20)
    assert appenders.longest_wait < 3, f"an insert waited for {appenders.longest_wait:.1f} s"
