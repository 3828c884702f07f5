"""Readers keep their sessions beside plain downloads, on a link with over 200 kbit/s for each."""

import time

from harness import MIB, make_objects, require
from office import DOWNLOAD, SENDER, office_of
from relay import server_on_a_bridge

READERS, BYTES_A_SECOND = 24, 31_250
READER = """
view = strake.connect(url).begin_view()
print()
input()
view.read(int(sys.argv[1]))
"""


def test_beside_three_downloads(control=False):
    server = server_on_a_bridge()
    [part] = make_objects(server.connect(), 1, bytes(20 * MIB))
    office = office_of(server, READERS * BYTES_A_SECOND, 4, "cubic")
    readers = [server.python(READER, part, launcher=office) for _ in range(READERS)]
    require(all(one.stdout.readline() == "\n" for one in readers), "them to start")
    require(server.python(SENDER).stdout.readline() == "\n", "a sender")
    for _ in range(0 if control else 3):
        server.python(DOWNLOAD, launcher=office)
    for reader in readers:
        print(file=reader.stdin, flush=True)
    time.sleep(55)
    ended = [one.stdout.read()[-200:] for one in readers if one.poll() is not None]
    assert not ended, f"{len(ended)} lost their sessions: {ended[0]}"
