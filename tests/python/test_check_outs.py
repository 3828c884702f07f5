"""Check-outs, as a Python program meets them."""

import pickle
import time

import strake
from server import BIN, ServerTest, run


class CheckOutsTest(ServerTest):
    def setUp(self):
        super().setUp()
        where = [self.server.folder, "ana", "--address", self.server.address]
        self.ana = strake.connect(run(BIN / "strake", "user", "add", *where).strip())
        self.addCleanup(self.ana.close)

    def save(self, db):
        db.update(lambda tx: tx.write(self.bolt, b"saved"))

    def test_they_last_until_they_are_checked_in(self):
        self.ana.check_out(self.bolt, "bilge line", files=self.file)
        (listed,) = self.db.check_outs()
        self.assertEqual(
            listed, (1, "ana", "bilge line", listed.since, [self.bolt], [self.file], None)
        )
        self.assertIsInstance(listed.files[0], strake.FileId)
        self.assertAlmostEqual(listed.since, time.time(), delta=3600)
        self.assertEqual(pickle.loads(pickle.dumps(listed)), listed)
        with self.assertRaises(strake.Claimed) as raised:
            self.save(self.db)
        self.assertEqual(raised.exception.holder, 'ana ("bilge line")')
        self.ana.check_in(listed.objects, files=listed.files)
        self.save(self.db)

    def test_a_break_is_told(self):
        self.ana.check_out([self.bolt])
        self.db.break_check_out(1)
        with self.assertRaises(strake.ClaimLost):
            self.save(self.ana)
        self.assertEqual(self.ana.check_outs()[0].broken_by, "admin")
        self.db.forget_check_out(1)
        self.assertEqual(self.ana.check_outs(), [])

    def test_a_file_is_not_taken_for_an_object(self):
        with self.assertRaises(TypeError):
            self.ana.check_out(self.file)
        with self.assertRaises(ValueError):
            self.ana.check_in(int(self.file))
