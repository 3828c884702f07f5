"""Readers who share a slow router, with 64 kbit/s for each, keep their sessions."""

import time

from harness import MIB, make_objects, require
from office import office_of
from relay import server_on_a_bridge

READERS, BYTES_A_SECOND = 32, 8000
READER = """
view = strake.connect(url).begin_view()
print()
input()
view.read(int(sys.argv[1]))
"""


def test_with_no_other_traffic(control=False):
    server = server_on_a_bridge()
    [part] = make_objects(server.connect(), 1, bytes(20 * MIB))
    count = 1 if control else READERS
    office = office_of(server, count * BYTES_A_SECOND, 6, "cubic")
    readers = [server.python(READER, part, launcher=office) for _ in range(count)]
    require(all(one.stdout.readline() == "\n" for one in readers), "them to start")
    for reader in readers:
        print(file=reader.stdin, flush=True)
    time.sleep(50)
    ended = [one.stdout.read()[-200:] for one in readers if one.poll() is not None]
    assert not ended, f"{len(ended)} lost their sessions: {ended[0]}"
