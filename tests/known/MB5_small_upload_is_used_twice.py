"""An upload serves one commit, whatever its size."""

import unittest

import strake
from harness import MIB, Server, make_objects


def test_of_one_mebibyte():
    db = Server().connect()
    upload = db.upload()
    upload.append(bytes(MIB))
    make_objects(db, data=upload)
    with unittest.TestCase().assertRaises((strake.NotFound, strake.Misuse)):
        make_objects(db, data=upload, file="again")
