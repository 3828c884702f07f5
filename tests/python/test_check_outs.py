"""Check-outs and adds, and the example that shows both."""

import os
import subprocess
import sys
from pathlib import Path

import strake
from server import HANG_TIME, ServerTest

EXAMPLE = Path(__file__).parent / "../../examples/take_home.py"


class CheckOutTest(ServerTest):
    def test_a_listing_names_files_and_who_broke_it(self):
        file = self.db.update(lambda tx: tx.create_file("block 7"))
        number = self.db.check_out(self.bolt, "bilge", files=file)
        self.db.break_check_out(number)
        (listed,) = self.db.check_outs()
        self.assertEqual(
            listed,
            (number, "admin", "bilge", listed.since, [self.bolt], {file: "block 7"}, "admin"),
        )
        with self.assertRaises(strake.ClaimLost):
            self.db.update(lambda tx: tx.require_check_out(number))
        self.db.forget_check_out(number)
        self.assertRaises(strake.NotFound, self.db.check_in, number)

    def test_bad_arguments_change_nothing(self):
        file = self.db.update(lambda tx: tx.create_file("sums"))
        self.assertRaises(TypeError, self.db.check_out, file)
        self.assertRaises(strake.Misuse, self.db.check_out)
        self.assertRaises(ValueError, self.db.check_in, -1)
        self.assertEqual(self.db.check_outs(), [])
        total = self.db.update(lambda tx: tx.create(file, bytes(8)))

        def add(tx):
            self.assertRaises(TypeError, tx.add, total, 0, 1.5)
            self.assertRaises(ValueError, tx.add, total, 0, 1 << 63)
            self.assertRaises(strake.Misuse, tx.add, total, 1, 1)
            tx.add(total, 0, -1)

        self.db.update(add)
        self.assertEqual(self.db.view(lambda view: view.read(total)), b"\xff" * 8)

    def example(self, *arguments):
        return subprocess.run(
            [sys.executable, EXAMPLE, *arguments],
            env={**os.environ, "STRAKE_URL": self.server.url},
            capture_output=True,
            text=True,
            timeout=HANG_TIME,
            check=False,
        )

    def test_the_example_saves_once_under_its_check_out(self):
        number = self.example("out", "hull 12").stdout.strip()
        self.assertEqual(self.example("in", "hull 12", number, "1200", "35").stdout, "1235 g\n")
        self.assertIn("has ended", self.example("in", "hull 12", number, "1").stderr)
