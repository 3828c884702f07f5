"""Another account's `revert` does not bring back a file that is checked out."""

import unittest

import strake
from harness import Server


def test_that_was_empty():
    server = Server()
    owner, other = server.connect(), strake.connect(server.account("ben", "read-write"))
    block = owner.update(lambda tx: tx.create_file("block"))
    issued = owner.create_revision("issued")
    owner.check_out(files=block)
    owner.update(lambda tx: tx.drop_file("block"))
    with unittest.TestCase().assertRaises(strake.Claimed):
        other.update(lambda tx: tx.revert("block", issued))
