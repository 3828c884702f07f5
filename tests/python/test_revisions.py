"""Revisions and revert, and the example that shows them."""

from pathlib import Path

import strake
from server import ServerTest, wait_until

EXAMPLE = Path(__file__).parent / "../../examples/design_freeze.py"


class RevisionTest(ServerTest):
    def test_one_that_has_expired_gives_up_its_name(self):
        for time_out_of_range in (0, 1e10, float("inf")):
            with self.assertRaises(strake.Misuse):
                self.db.create_revision("nightly", expires_after=time_out_of_range)
        first = self.db.create_revision("nightly", expires_after=0.001)
        wait_until(lambda: first not in [listed.revision for listed in self.db.revisions()])
        self.db.drop_revision(self.db.create_revision("nightly", expires_after=3600))

    def test_one_is_listed_viewed_and_dropped_by_value_or_by_name(self):
        issued = self.db.create_revision("B")
        self.db.update(lambda tx: tx.write(self.bolt, b"longer"))
        (listed,) = self.db.revisions()
        self.assertEqual((listed.revision, listed.account), (issued, "admin"))
        self.assertEqual(self.db.view(lambda view: view.read(self.bolt), revision="B"), b"bolt")
        with self.db.view(revision=issued) as view:
            self.assertEqual(view.read(self.bolt), b"bolt")
            self.assertRaises(TypeError, self.db.view, token=view.share(), revision=issued)
        self.assertRaises(TypeError, self.db.drop_revision, 7)
        self.db.drop_revision("B")
        self.db.create_revision("B")
        self.assertRaises(strake.NotFound, self.db.begin_view, revision=issued)

    def test_changes_of_objects_names_and_keys(self):
        issued = self.db.create_revision("B")
        with self.db.begin() as tx:
            tx.erase(self.bolt)
            tx.unbind("bolt")
            index = tx.create_index("numbers")
            tx.bind(index, "B-1", self.bolt)
        with self.db.view() as now:
            erased = [(self.bolt, self.file, "erased")]
            self.assertEqual(list(now.changes(issued, self.file)), erased)
            self.assertEqual(list(now.changed_names(issued)), [("bolt", self.bolt, None)])
            self.assertEqual(list(now.changed_keys(issued, index)), [(b"B-1", None, self.bolt)])
        done = self.db.update(lambda tx: tx.revert("parts", issued, part_after=0))
        self.assertEqual(done, (1, 0, 0, None))

    def test_the_example_reports_a_dropped_block_and_puts_it_back(self):
        self.python(EXAMPLE, "freeze", "B")
        self.db.update(lambda tx: tx.drop_file("parts"))
        self.assertEqual(self.python(EXAMPLE, "report", "B").strip(), "'parts': 1 erased")
        self.python(EXAMPLE, "put-back", "B", "parts")
        self.assertEqual(self.read(self.bolt), b"bolt")
