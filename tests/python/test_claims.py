"""Long edits, slow updates and updates inside updates, as a Python program meets them."""

import json
import pickle
import threading
import time

import strake
from server import BIN, ServerTest, run


class ClaimsTest(ServerTest):
    def save(self, db, text):
        db.update(lambda tx: tx.write(self.bolt, text))

    def end_the_holders_session(self):
        session = json.loads(self.db.status_json())["claims"][0]["session"]
        run(BIN / "strake", "end", str(session), "--url", self.server.url)

    def test_a_claim_is_taken_again_after_a_restart(self):
        with self.db.claim(self.bolt) as claim:
            self.server.kill()
            self.server.start()
            self.save(self.db, b"saved")
            self.assertTrue(claim.held())
            with self.assertRaises(strake.Claimed):
                self.save(self.connect(), b"theirs")

    def test_a_save_under_a_lost_claim_overwrites_nothing(self):
        editor = self.connect()
        with editor.claim(self.bolt) as claim:
            self.end_the_holders_session()
            self.save(self.db, b"theirs")
            self.assertFalse(claim.held())
            with self.assertRaises(strake.ClaimLost) as raised:
                self.save(editor, b"stale")
        error = pickle.loads(pickle.dumps(raised.exception))
        self.assertEqual(error.object, self.bolt)
        self.assertFalse(error.retryable())
        self.assertEqual(self.read(self.bolt), b"theirs")
        self.save(editor, b"merged")

    def test_held_does_not_trust_a_silent_server(self):
        with self.connect(timeout=1).claim(self.bolt) as claim, self.server.frozen():
            time.sleep(0.6)  # The read lease.
            self.assertFalse(claim.held())

    def test_an_update_may_not_defeat_one_that_encloses_it(self):
        def outer(tx):
            seen = tx.read(self.bolt)
            self.save(self.db, b"inner")
            tx.create(self.file, seen)

        with self.assertRaises(strake.Misuse):
            self.db.update(outer)
        self.assertEqual(self.read(self.bolt), b"bolt")

    def test_a_slow_update_gets_past_quick_ones(self):
        quick, done = self.connect(), threading.Event()

        def keep_writing():
            while not done.wait(0.05):
                self.save(quick, b"quick")

        def slow(tx):
            seen = tx.read(self.bolt)
            time.sleep(1.2)
            return tx.create(self.file, seen)

        writer = threading.Thread(target=keep_writing)
        writer.start()
        try:
            copy = self.db.update(slow)
        finally:
            done.set()
            writer.join()
        self.assertEqual(self.read(copy), b"quick")
