"""Revisions, as a Python program meets them."""

import pickle
import time

import strake
from server import ServerTest


class RevisionsTest(ServerTest):
    def test_a_view_reads_one_by_its_name_or_its_description(self):
        old = self.read(self.bolt)
        made = self.db.create_revision("B")
        self.db.update(lambda tx: tx.write(self.bolt, b"new"))

        def read(view):
            return view.read(self.bolt)

        self.assertEqual(self.db.view(read, made), old)
        self.assertEqual(self.connect().view(read, revision="B"), old)
        with self.db.view(revision=pickle.loads(pickle.dumps(made))) as view:
            self.assertEqual(read(view), old)
        with self.db.begin_view(revision="B") as view:
            self.assertEqual(read(view), old)
            with self.assertRaises(TypeError):
                self.db.view(read, revision="B", token=view.share())
        self.assertEqual(self.db.view(read), b"new")

    def test_they_are_listed_and_dropped(self):
        odd = "größe \udcff\n"
        made = self.db.create_revision(odd)
        self.assertEqual(self.db.revisions(), [made])
        self.assertEqual(self.db.revision(odd).name, odd)
        self.assertAlmostEqual(made.created, time.time(), delta=3600)
        with self.assertRaises(strake.AlreadyExists):
            self.db.create_revision(odd)
        with self.assertRaises(TypeError):
            self.db.drop_revision(7)

        self.db.drop_revision(odd)
        self.db.create_revision(odd)
        with self.assertRaises(strake.NotFound):
            self.db.begin_view(revision=made)

    def test_changes_name_each_object_and_its_file(self):
        self.db.create_revision("A")

        def edit(tx):
            tx.erase(self.bolt)
            file = tx.create_file("for the revisions")
            return file, tx.create(file, b"nut")

        file, nut = self.db.update(edit)
        later = self.db.create_revision("B")
        changes = self.db.changes("A", later)
        self.assertEqual(next(changes)[::2], (self.bolt, "erased"))
        self.assertEqual(list(changes), [strake.Difference(nut, file, "created")])
        self.assertEqual(list(changes), [])
        with self.assertRaises(strake.NotFound):
            self.db.changes("A", "C")
