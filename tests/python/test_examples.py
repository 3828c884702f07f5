"""The programs in examples/, run as their users would."""

import os
import queue
import struct
import subprocess
import sys
import threading
from pathlib import Path

from server import BIN, HANG_TIME, ServerTest

CHECK = Path(__file__).parent / "../../examples/weight_and_clash.py"


class Editor:
    """A running assembly-editor."""

    def __init__(self, url):
        self.process = subprocess.Popen(
            [BIN / "assembly-editor", "block 1"],
            env={**os.environ, "STRAKE_URL": url},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.answers, self.screen = queue.Queue(), queue.Queue()
        self.listener = threading.Thread(target=self.listen)
        self.listener.start()

    def listen(self):
        for line in self.process.stdout:
            (self.answers if line.startswith(("ok", "no:")) else self.screen).put(line.strip())

    def ask(self, command):
        print(command, file=self.process.stdin, flush=True)
        return self.answers.get(timeout=HANG_TIME)

    def shows(self):
        return self.screen.get(timeout=HANG_TIME)

    def close(self):
        self.process.stdin.close()
        self.listener.join(HANG_TIME)
        self.process.stdout.close()
        assert self.process.wait(HANG_TIME) == 0


class Examples(ServerTest):
    def editor(self):
        editor = Editor(self.server.url)
        self.addCleanup(editor.close)
        return editor

    def check(self):
        return subprocess.run(
            [sys.executable, CHECK, "block", "--workers", "3"],
            env={**os.environ, "STRAKE_URL": self.server.url},
            capture_output=True,
            text=True,
            timeout=HANG_TIME,
            check=False,
        )

    def test_two_engineers_edit_one_block(self):
        ana, ben = self.editor(), self.editor()

        def saves(editor, command, shown):
            self.assertEqual(editor.ask(command), "ok")
            self.assertEqual((ana.shows(), ben.shows()), (shown, shown))

        saves(ana, "add PMP-1 120 0 0 0 2 2 2", "PMP-1: 120 kg at 0 0 0")
        self.assertIn("already exists", ben.ask("add PMP-1 1 0 0 0 1 1 1"))
        self.assertEqual(ana.ask("claim PMP-1 new seals"), "ok")
        self.assertIn("new seals", ben.ask("move PMP-1 5 0 0"))
        saves(ana, "move PMP-1 1 0 0", "PMP-1: 120 kg at 1 0 0")
        self.assertEqual(ana.ask("release PMP-1"), "ok")

        saves(ben, "erase PMP-1", "PMP-1: gone")
        saves(ben, "undo", "PMP-1: 120 kg at 1 0 0")
        self.server.kill()
        self.server.start()
        saves(ana, "undo", "PMP-1: 120 kg at 0 0 0")
        saves(ben, "move PMP-1 9 0 0", "PMP-1: 120 kg at 9 0 0")
        self.assertIn("someone has changed", ana.ask("undo"))

        saves(ana, "add VLV-7 3.5 10 1 1 1 1 1", "VLV-7: 3.5 kg at 10 1 1")
        done = self.check()
        self.assertEqual(done.stdout, "block 1: PMP-1 clashes with VLV-7\n123.5 kg in 1 blocks\n")
        self.assertEqual(done.returncode, 1)

    def test_e49_undo_goes_past_a_number_that_was_reused(self):
        ana, ben = self.editor(), self.editor()
        for command in ("add VLV-7 3 0 0 0 1 1 1", "add PMP-1 120 5 0 0 2 2 2", "erase PMP-1"):
            self.assertEqual(ana.ask(command), "ok")
        self.assertEqual(ben.ask("add PMP-1 90 5 0 0 2 2 2"), "ok")
        for _ in range(2):
            self.assertIn("someone has changed", ana.ask("undo"))
        self.assertEqual(ana.ask("undo"), "ok")
        self.assertEqual(self.check().stdout, "90.0 kg in 1 blocks\n")

    def test_e49_the_check_names_an_object_that_is_not_a_part(self):
        stray = self.db.update(lambda tx: tx.create(tx.create_file("block 12"), b"steel"))
        done = self.check()
        self.assertEqual(done.returncode, 2)
        self.assertIn(f"object {stray} is not a part", done.stderr)

    def test_the_check_sees_one_state_while_weight_moves_between_blocks(self):
        def part(place, weight):
            return struct.pack("<16s7d", b"P%d" % place, weight, place, 0, 0, 1, 1, 1)

        with self.db.begin() as tx:
            files = [tx.create_file(f"block {n}") for n in range(20)]
            firsts = [tx.create(file, part(0, 1)) for file in files]
            for file in files:
                for place in range(1, 500):
                    tx.create(file, part(place, 1))
        finished = threading.Event()

        def shift_weight():
            shift = 0
            while not finished.is_set():
                shift += 1
                with self.db.begin() as tx:
                    tx.write(firsts[0], part(0, 1 + shift))
                    tx.write(firsts[-1], part(0, 1 - shift))

        engineer = threading.Thread(target=shift_weight)
        engineer.start()
        try:
            done = self.check()
        finally:
            finished.set()
            engineer.join()
        self.assertEqual((done.stdout, done.returncode), ("10000.0 kg in 20 blocks\n", 0))
        self.assertIn("20/20 blocks", done.stderr)
