"""Ids, entries and exceptions behave as Python's own values would."""

import json

import strake
from server import ServerTest


class Values(ServerTest):
    def test_w18_entries_hash_as_tuples(self):
        entries = self.db.view(lambda view: {*view.scan(self.file), *view.names()})
        self.assertIn((self.bolt, b"bolt"), entries)
        self.assertIn(("bolt", self.bolt), entries)

    def test_w18_one_kind_of_id_is_not_taken_for_another(self):
        index = self.db.update(lambda tx: tx.create_index("tags"))
        self.assertRaises(TypeError, self.db.watch, self.file)
        self.assertRaises(ValueError, self.db.watch, int(self.file))
        self.assertRaises(TypeError, self.db.watch, files=index)
        with self.db.begin() as tx:
            self.assertRaises(TypeError, tx.find, self.file)
            self.assertRaises(TypeError, tx.create, index, b"")
            self.assertRaises(TypeError, tx.lookup, self.file, "key")

    def test_w18_a_stored_id_scans_what_it_named_or_is_refused(self):
        with self.db.begin() as tx:
            index = tx.create_index("tags")
            tx.bind(index, "key", self.bolt)
        stored_file, stored_index = json.loads(json.dumps([self.file, index]))
        with self.db.begin() as tx:
            self.assertEqual(list(tx.scan(stored_file)), [(self.bolt, b"bolt")])
            self.assertEqual(list(tx.scan(stored_index)), [(b"key", self.bolt)])
            files = (tx.create_file(str(number)) for number in range(1000))
            self.assertIn(stored_index, files)
            self.assertRaises(strake.Misuse, tx.scan, stored_index)
            self.assertEqual(list(tx.scan(strake.FileId(stored_index))), [])
            self.assertEqual(len(list(tx.scan(strake.IndexId(stored_index)))), 1)

    def test_a_number_of_another_class_is_one_id(self):
        class Number:
            def __index__(_):
                return self.bolt

        self.assertTrue(self.db.claim(Number()).held())

    def test_an_exception_keeps_its_context(self):
        def fail(_):
            try:
                raise KeyError
            except KeyError:
                raise ValueError  # noqa: B904

        try:
            raise OSError
        except OSError:
            with self.assertRaises(ValueError) as raised:
                self.db.update(fail)
        self.assertIsInstance(raised.exception.__context__, KeyError)

    def test_an_exit_that_the_function_catches_is_over(self):
        def leave(_):
            raise SystemExit

        def edit(tx):
            self.assertRaises(SystemExit, self.db.view, leave)
            tx.write(self.bolt, b"saved")

        self.db.update(edit)
        self.assertEqual(self.read(self.bolt), b"saved")
