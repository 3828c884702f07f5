"""Updates that read an index's last keys and append one get over a burst."""

import math
import time

from crowd import Crowd, Ledger, rate_over
from harness import Server


def test_after_one_second():
    server = Server(memory="1GiB")
    ledger = Ledger(server.connect())
    readers = Crowd(server, 500, 60, ledger.read_and_append)
    appenders = Crowd(server, 200, 200, ledger.append)
    usual, readers.rate = readers.rate, math.inf
    time.sleep(1)
    readers.rate = usual
    time.sleep(15)
    done, offered = rate_over(10, readers, appenders), usual + appenders.rate
    assert done > 0.75 * offered, f"15 s later it does {done} of {offered} a second"
