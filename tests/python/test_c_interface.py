"""The shared library driven through ctypes alone, as C#, Java or Rust would: with no shim."""

import ctypes
import functools
import os
import re
import struct
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from ctypes import POINTER, byref, c_char_p, c_int32, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

from server import BIN, HANG_TIME, ServerTest, run

SOURCE = Path(__file__).parents[2]
HEADER = SOURCE / "include/strake/strake.h"
OK, NOT_FOUND, CLAIMED = 0, 2, 3
TOO_LIGHT = -1


class Bytes(ctypes.Structure):
    _fields_ = (("data", c_void_p), ("size", c_size_t))


class Error(ctypes.Structure):
    _fields_ = (
        ("code", c_int32),
        ("retryable", c_int32),
        ("message", c_char_p),
        ("object", c_uint64),
        ("holder", c_char_p),
    )


Body = ctypes.CFUNCTYPE(c_int32, c_void_p, c_void_p)
library = ctypes.CDLL(str(BIN.parent / "lib/libstrake.so"))
library.strake_last_error.restype = POINTER(Error)


class Failed(Exception):
    def __init__(self, code):
        error = library.strake_last_error().contents
        super().__init__(error.message.decode())
        self.code, self.object, self.holder = code, error.object, error.holder.decode()


def call(name, *arguments, gives=None):
    """Calls a function, and returns the result of type `gives` from its last argument."""

    def convert(argument):
        is_bytes = isinstance(argument, bytes)
        return Bytes(ctypes.cast(argument, c_void_p), len(argument)) if is_bytes else argument

    result = [gives()] if gives else []
    code = getattr(library, f"strake_{name}")(*map(convert, arguments), *map(byref, result))
    if code != OK:
        raise Failed(code)
    return result[0] if gives else None


def update(db, function):
    """Runs `function(txn)`, which may return a code. No exception crosses the library."""

    def body(txn, _context):
        try:
            return function(c_void_p(txn)) or OK
        except Failed as failure:
            return failure.code

    call("update", db, None, Body(body), None, None)


def read_weight(txn, part):
    found = call("read", txn, part, gives=Bytes)
    return struct.unpack("<q", ctypes.string_at(found.data, found.size))[0]


def move_weight(txn, source, target, grams, meanwhile=lambda: None):
    """The edit: it finds two parts by name, reads them, and writes both."""
    parts = [call("lookup", txn, name, gives=c_uint64) for name in (source, target)]
    weights = [read_weight(txn, part) for part in parts]
    meanwhile()
    call("write", txn, parts[0], struct.pack("<q", weights[0] - grams))
    call("write", txn, parts[1], struct.pack("<q", weights[1] + grams))
    return OK if weights[0] >= grams else TOO_LIGHT


class ThroughCtypes(ServerTest):
    def setUp(self):
        super().setUp()
        self.c_db = self.connect_in_c()

        def build(txn):
            block = call("create_file", txn, b"block", gives=c_uint32)
            for name in b"keel", b"deck":
                part = call("create", txn, block, struct.pack("<q", 1000), gives=c_uint64)
                call("bind", txn, name, part)

        update(self.c_db, build)

    def connect_in_c(self):
        db = call("connect", c_char_p(self.server.url.encode()), None, gives=c_void_p)
        self.addCleanup(call, "close", db)
        return db

    def weights(self):
        with self.db.view() as view:
            return [struct.unpack("<q", part.bytes)[0] for part in view.scan(view.file("block"))]

    def test_editors_that_conflict_are_rerun_and_lose_nothing(self):
        editors, edits = 4, 25
        all_have_read = threading.Barrier(editors, timeout=HANG_TIME)

        def edit(db):
            runs = 0

            def body(txn):
                nonlocal runs
                runs += 1
                meet = all_have_read.wait if runs == 1 else lambda: None
                return move_weight(txn, b"keel", b"deck", 3, meet)

            for _ in range(edits):
                update(db, body)
            return runs

        with ThreadPoolExecutor(editors) as pool:
            runs = sum(pool.map(edit, [self.connect_in_c() for _ in range(editors)]))
        self.assertGreaterEqual(runs, editors * edits + editors - 1)
        self.assertEqual(self.weights(), [700, 1300])

    def test_an_edit_that_fails_says_why_and_changes_nothing(self):
        def failure(target, grams):
            with self.assertRaises(Failed) as caught:
                update(self.c_db, lambda txn: move_weight(txn, b"keel", target, grams))
            return caught.exception

        self.assertEqual(failure(b"deck", 1001).code, TOO_LIGHT)
        self.assertEqual(failure(b"mast", 1).code, NOT_FOUND)
        deck = self.db.view(lambda view: view.lookup("deck"))
        with self.db.claim(deck, "Ana"):
            claimed = failure(b"deck", 1)
        self.assertEqual((claimed.code, claimed.object), (CLAIMED, deck))
        self.assertIn("Ana", claimed.holder)
        self.assertEqual(self.weights(), [1000, 1000])


class Examples(ServerTest):
    def attempt(self, *command):
        environment = {**os.environ, "STRAKE_URL": self.server.url}
        environment |= {"LD_LIBRARY_PATH": str(BIN.parent / "lib"), "LC_ALL": "C.UTF-8"}
        options = {"capture_output": True, "text": True, "timeout": HANG_TIME}
        done = subprocess.run(command, env=environment, check=False, **options)
        return done.returncode, (done.stdout + done.stderr).strip()

    def test_stock_in_c(self):
        stock = functools.partial(self.attempt, BIN / "stock")
        self.assertEqual(stock("nut", "5"), (0, "nut 5"))
        self.assertEqual(stock("bolt", "2"), (0, "bolt 2"))
        self.assertEqual(stock("nut", "-6"), (1, "there are too few"))
        self.assertEqual(stock(), (0, "bolt 2\nnut 5"))


class Exports(unittest.TestCase):
    def test_the_library_has_just_the_functions_that_the_header_declares(self):
        declared = set(re.findall(r"^\w[\w *]* (strake_\w+)\(", HEADER.read_text(), re.MULTILINE))
        symbols = run("nm", "--dynamic", "--defined-only", BIN.parent / "lib/libstrake.so")
        self.assertEqual(set(re.findall(r" T (strake_\w+)", symbols)), declared)
        self.assertIn("strake_update", declared)


if __name__ == "__main__":
    unittest.main()
