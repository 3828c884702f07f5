"""Others are answered while a commit of over a million pages is logged and published."""

import os
import time
from pathlib import Path

from harness import Server, expect_good_end

WIDE_COMMIT = """
def alone_on_a_page(tx, file):
    for _ in range(4):
        tx.reserve(file, 2000)
    tx.create(file, b"part")

with strake.connect(url, timeout=60).begin() as tx:
    file = tx.create_file("parts")
    for _ in range(int(sys.argv[1])):
        alone_on_a_page(tx, file)
"""


def cpu_seconds(server):
    fields = Path(f"/proc/{server.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_1500000_pages():
    server = Server(memory="8GiB")  # With less, so many locks would end the session.
    db = server.connect()
    writer, longest = server.python(WIDE_COMMIT, 1_500_000), 0
    while writer.poll() is None:
        began, worked = time.monotonic(), cpu_seconds(server)
        db.status_json()  # It takes the core, and not the disk.
        # A busy machine lengthens the wait, but not the work that was done during it.
        longest = max(longest, min(time.monotonic() - began, cpu_seconds(server) - worked))
        time.sleep(0.01)
    expect_good_end(writer)
    assert longest < 0.1, f"the server answered nobody for {longest:.2f} s of its work"
