"""Values behave as Python's own do, and no kind of id passes for another."""

import json
import pickle

import strake
from server import HANG_TIME, ServerTest


def through_json(value):
    return json.loads(json.dumps(value))


class Tuples(ServerTest):
    def test_hash_as_equal_tuples_do(self):
        watch = self.db.watch(self.bolt)
        with self.db.begin() as tx:
            index = tx.create_index("numbers")
            tx.bind(index, "B-1", self.bolt)
            tx.write(self.bolt, b"new")
        with self.db.view() as view:
            scans = (view.scan(self.file), view.scan(index), view.names(), view.files())
            made = [*map(next, scans), *watch.next(HANG_TIME).changes]
        for value in made:
            self.assertIn(tuple(value), {value})


class Ids(ServerTest):
    def setUp(self):
        super().setUp()
        with self.db.begin() as tx:
            self.index = tx.create_index("numbers")
            tx.bind(self.index, "B-1", self.bolt)

    def test_another_kind_is_refused(self):
        with self.db.begin() as tx:
            for call, *arguments in (
                (self.db.watch, self.file),
                (self.db.watch, (), self.index),
                (self.db.claim, [self.bolt, self.index]),
                (tx.find, self.file),
                (tx.find, tx.savepoint()),
                (tx.create, self.index, b""),
                (tx.lookup, self.file, "B-1"),
                (tx.bind, "name", pickle.loads(pickle.dumps(self.file))),
                (tx.roll_back, self.file),
                (lambda: tx.scan(self.file, prefix="B"),),
            ):
                self.assertRaises(TypeError, call, *arguments)
        self.assertRaises(ValueError, self.db.watch, through_json(self.file))
        self.assertRaises(ValueError, self.db.claim, through_json(self.index))

    def test_plain_numbers_give_what_was_meant(self):
        file, index = through_json([self.file, self.index])
        self.db.watch(files=file).close()
        with self.db.begin() as tx:
            self.assertEqual(list(tx.scan(file)), [(self.bolt, b"bolt")])
            self.assertEqual(list(tx.scan(index)), [(b"B-1", self.bolt)])
            tx.bind(index, "N-1", tx.create(file, b"nut"))
            self.assertEqual(tx.read(tx.lookup(index, "N-1")), b"nut")

    def test_a_number_that_names_two_things_is_refused(self):
        with self.db.begin() as tx:
            files = [tx.create_file(f"file {n}") for n in range(self.index)]
        self.assertIn(self.index, files)
        number = through_json(self.index)
        with self.db.view() as view:
            self.assertRaisesRegex(strake.Misuse, "FileId", view.scan, number)
            self.assertEqual(list(view.scan(strake.FileId(number))), [])
            self.assertEqual(list(view.scan(strake.IndexId(number))), [(b"B-1", self.bolt)])
