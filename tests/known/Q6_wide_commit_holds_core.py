"""Others are answered while a commit of over a million pages is logged and published."""

import time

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


def test_1500000_pages():
    server = Server(memory="8GiB")  # With less, so many locks would end the session.
    db = server.connect()
    writer, longest = server.python(WIDE_COMMIT, 1_500_000), 0
    while writer.poll() is None:
        began = time.monotonic()
        db.status_json()  # It takes the core, and not the disk.
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.01)
    expect_good_end(writer)
    assert longest < 0.25, f"the server answered nobody for {longest:.1f} s"
