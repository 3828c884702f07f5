"""Other pages are read while a crowd waits for the first read of a bad sector to fail."""

from harness import read
from stuck_sector import crowd_at_a_stuck_sector


def test_other_page():
    server, other = crowd_at_a_stuck_sector()
    assert read(server.connect(timeout=5), other) == b"0"
