"""A read keeps its share of a slow router's link beside a plain download."""

import re
import time

from harness import MIB, attempt, make_objects, require, succeed
from office import DOWNLOAD, SENDER, office_of
from relay import server_on_a_bridge

READER = """
view = strake.connect(url).begin_view()
print()
view.read(int(sys.argv[1]))
"""


def sent_from(port):
    found = re.search(r"bytes_acked:(\d+)", succeed(attempt("ss", "-tin", f"sport = :{port}")))
    assert found, "a connection has ended"
    return int(found[1])


def test_at_one_megabit(control=False):
    server = server_on_a_bridge()
    with server.connect() as db:
        [part] = make_objects(db, 1, bytes(20 * MIB))
    office = office_of(server, 125_000, 1 if control else 3, "cubic")
    sender, reader = server.python(SENDER), server.python(READER, part, launcher=office)
    require(all(one.stdout.readline() == "\n" for one in (sender, reader)), "both to start")
    server.python(DOWNLOAD, launcher=office)
    time.sleep(40)
    before = sent_from(server.port), sent_from(22001)
    time.sleep(15)
    own, other = sent_from(server.port) - before[0], sent_from(22001) - before[1]
    print(own, other)
    assert own > other / 8, f"the read got {own} bytes, and the download {other}"
