"""The calls that do in one round trip what would take many."""

import random
import unittest

import strake
from server import ServerTest


def round_trips(db, call):
    before = db.counters().round_trips
    call()
    return db.counters().round_trips - before


class Scanning(ServerTest):
    def test_a_file_resumes_after_an_id(self):
        ids = self.db.update(lambda tx: [tx.create(self.file, b"nut") for _ in range(5)])
        with self.db.view() as view:
            self.assertEqual([entry.id for entry in view.scan(self.file, after=ids[1])], ids[2:])
            self.assertEqual(len(list(view.scan(int(self.file), after=0))), 6)
            self.assertRaises(TypeError, view.scan, self.file, reverse=True)
            self.assertRaises(TypeError, view.scan, self.file, after=ids[1], prefix="a")

    def test_keys_come_in_reverse(self):
        with self.db.begin() as tx:
            index = tx.create_index("tags")
            tx.bind_many(index, dict.fromkeys(["a1", "a2", "b1"], self.bolt))
            tx.bind("nut", self.bolt)
            keys = [key for key, _ in tx.scan(index, prefix="a", reverse=True)]
            self.assertEqual(keys, [b"a2", b"a1"])
            self.assertEqual([name for name, _ in tx.names(reverse=True)], ["nut", "bolt"])
            self.assertRaises(TypeError, tx.scan, index, after=self.bolt)


class Following(ServerTest):
    def setUp(self):
        super().setUp()
        self.chain = [self.bolt]
        with self.db.begin() as tx:
            noise = random.Random(1)  # Compression must not hide what was fetched.
            for _ in range(100):
                link = self.chain[0].to_bytes(8, "little") + noise.randbytes(1990)
                self.chain.insert(0, tx.create(self.file, link))

    def test_a_hint_brings_what_is_referred_to(self):
        db = self.connect()
        with db.view() as view:
            self.assertEqual(
                round_trips(db, lambda: view.prefetch(self.chain[:1], strake.Follow())), 1
            )
            self.assertEqual(round_trips(db, lambda: view.read_many(self.chain)), 0)

    def test_a_hint_has_a_depth_and_a_budget(self):
        for follow in strake.Follow(depth=10), strake.Follow(bytes=25_000):
            db = self.connect()
            with db.view() as view:
                view.prefetch(self.chain[:1], follow=follow)
                view.read_many(self.chain[:11])
                self.assertEqual(db.counters().round_trips, 1)
                self.assertLess(db.counters().bytes_received, 30_000)

    def test_a_bad_hint_is_refused(self):
        with self.db.view() as view:
            self.assertRaises(TypeError, view.prefetch, self.chain, 3)
            self.assertRaises(ValueError, view.prefetch, self.chain, strake.Follow(depth=-1))


class Waiting(ServerTest):
    def test_the_last_transaction_says_where_its_time_went(self):
        self.connect().update(lambda tx: tx.write(self.bolt, b"edited"))
        waits = strake.last_waits()
        self.assertGreater(waits.log, 0)
        self.assertGreaterEqual(waits.committing, waits.log)
        self.db.view(lambda view: view.read(self.bolt))
        self.assertEqual(strake.last_waits().committing, 0)


class ManyKeys(ServerTest):
    def test_names(self):
        self.db.update(lambda tx: tx.bind_many({"a": self.bolt, "b": self.bolt + 1}))
        with self.connect().view() as view:
            self.assertEqual(view.lookup_many(["b", b"c", "a"]), [self.bolt + 1, None, self.bolt])
            self.assertEqual(view.lookup_many([]), [])

    def test_keys(self):
        keys = [f"part-{number:06}" for number in range(5000)]
        with self.db.begin() as tx:
            index = tx.create_index("parts")
            tx.bind_many(index, ((key, number + 1) for number, key in enumerate(keys)))
        db = self.connect()
        with db.view() as view:
            self.assertEqual(view.lookup_many(index, iter(keys[::25])), list(range(1, 5001, 25)))
        self.assertEqual(db.counters().round_trips, 1)

    def test_a_refused_batch_binds_nothing(self):
        with self.db.begin() as tx:
            self.assertRaises(strake.AlreadyExists, tx.bind_many, [("new", 1), ("bolt", 1)])
            self.assertRaises(TypeError, tx.bind_many, [("new", 1), ("other",)])
            self.assertRaises(TypeError, tx.bind_many, "new")
            self.assertRaises(TypeError, tx.lookup_many, "new")
            self.assertIsNone(tx.lookup("new"))


if __name__ == "__main__":
    unittest.main()
