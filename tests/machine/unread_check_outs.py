"""What is checked out cannot be claimed by others, even while the check-outs cannot be read."""

import unittest

import strake
from harness import Server, make_objects, replace_stored
from operating import stop_with_pages_stored


def test_after_a_start():
    server = Server()
    with strake.connect(server.account("ann", "read-write")) as db:
        db.check_out(parts := make_objects(db), "new piping")
    stop_with_pages_stored(server)
    replace_stored(server, b"new piping", b"NEW PIPING")
    server.start()
    unittest.TestCase().assertRaises(
        (strake.Corrupt, strake.Claimed), server.connect().claim, parts
    )
