"""The trail, and watches that begin at a position."""

import pickle
import time

import strake
from server import HANG_TIME, ServerTest


class TrailTest(ServerTest):
    def edit(self, label):
        self.db.update(lambda tx: tx.write(self.bolt, label.encode()), label=label)

    def test_commits_and_history_name_the_author(self):
        before = self.db.position()
        self.edit("longer")
        page = self.db.commits(before, self.file)
        (entry,) = page.entries
        self.assertEqual(
            (entry.account, entry.label, entry.objects), ("admin", "longer", [self.bolt])
        )
        self.assertEqual((page.next, page.more), (entry.position, False))
        self.assertAlmostEqual(entry.time, time.time(), delta=3600)
        self.assertEqual(pickle.loads(pickle.dumps(page)), page)

        newest = self.db.history(self.bolt, most=1)
        self.assertEqual((newest.entries, newest.more), ([entry], True))
        self.assertEqual([it.label for it in self.db.history(self.bolt, newest.next).entries], [""])
        self.assertRaises(strake.Misuse, self.db.commits, "7")
        self.assertRaises(TypeError, self.db.commits, 7)

    def test_a_watch_takes_what_it_missed_from_the_trail(self):
        before = self.db.position()
        self.edit("first")
        with self.db.watch(self.bolt, after=before) as watch:
            self.assertEqual(watch.next(HANG_TIME).position, self.db.position())
            self.server.kill()
            self.server.start()
            self.edit("second")
            news = watch.next(HANG_TIME)
            self.assertEqual([news.author(change).label for change in news.changes], ["second"])

    def test_a_gap_says_where_to_go_on(self):
        before = self.db.position()
        self.server.kill()
        self.server.flags = ("--trail-days", "0")
        self.server.start()
        self.edit("unlisted")
        with self.assertRaises(strake.TrailGap) as raised:
            self.db.commits(before)
        self.assertEqual(raised.exception.next, self.db.position())
