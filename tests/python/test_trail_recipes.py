"""The recipes of docs/trail.md, each as a program that stops, through restarts and restores."""

import contextlib
import json
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from pathlib import Path

import strake
from server import BIN, DIES_WITH_US, HANG_TIME, ServerTest, run, wait_until

EXPORTER = Path(__file__).parents[2] / "examples/export_trail.py"


class Mirror:
    """Follows one file with `commits`. Each step is a run of the program."""

    def __init__(self, url, file):
        self.url, self.file, self.position, self.objects = url, file, None, {}

    def read_everything(self, db):
        self.objects = db.view(lambda view: dict(view.scan(self.file)))

    def refresh(self, db, ids):
        self.objects.update(zip(ids, db.view(lambda view: view.find_many(ids)), strict=True))

    def begin(self, db):
        self.position = db.position()
        self.read_everything(db)

    def step(self):
        with strake.connect(self.url) as db:
            try:
                self.follow(db) if self.position else self.begin(db)
            except (strake.TrailGap, strake.HistoryDiscarded):
                self.begin(db)
            return self.position == db.position()

    def follow(self, db):
        page = db.commits(self.position, self.file, most=1)
        self.refresh(db, [changed for entry in page.entries for changed in entry.objects])
        self.position = page.next


class Screen(Mirror):
    """The same with a watch."""

    def follow(self, db):
        with db.watch(files=self.file, after=self.position) as watch:
            news = watch.next(0.2)
        if news.reread:
            self.read_everything(db)
        self.refresh(db, [change.object for change in news.changes])
        self.position = news.position


class TrailRecipesTest(ServerTest):
    def setUp(self):
        super().setUp()
        self.home = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.home)

    def edit(self, label):
        self.db.update(lambda tx: tx.write(self.bolt, label.encode()), label=label)

    def restart(self):
        self.server.kill()
        self.server.start()

    def back_up(self, name):
        run(BIN / "strake", "backup", self.home / name, "--url", self.server.url)

    def restore(self, name):
        self.server.kill()
        shutil.rmtree(self.server.folder)
        command = [BIN / "strake", "restore", self.home / name, self.server.folder]
        done = subprocess.run(command, capture_output=True, timeout=HANG_TIME, check=False)
        self.assertIn(done.returncode, (0, 23), done.stderr)  # 23: it lacks the last commits.
        self.server.start()
        self.db = self.connect()

    def test_a_mirror_and_a_watch_that_were_behind_drop_what_a_restore_undid(self):
        followers = [kind(self.server.url, self.file) for kind in (Mirror, Screen)]

        def expect(value):
            for follower in followers:
                wait_until(follower.step)
                self.assertEqual(follower.objects, {self.bolt: value}, type(follower))

        expect(b"bolt")
        self.edit("longer")
        self.restart()
        expect(b"longer")
        self.back_up("backup")
        self.edit("a mistake")
        for follower in followers:
            follower.refresh(self.db, [self.bolt])  # What it reads is ahead of its position.
        self.restore("backup")
        self.db.update(lambda tx: tx.create_file("later"))
        expect(b"longer")

    def export(self, query):
        """Runs the exporter until it has caught up."""
        target = self.home / "trail.db"

        def rows(query):
            with contextlib.closing(sqlite3.connect(target, timeout=HANG_TIME)) as connection:
                return connection.execute(query).fetchall()

        def is_done():
            self.assertIsNone(exporter.poll())
            with contextlib.suppress(sqlite3.OperationalError):  # It has yet to make its tables.
                return rows("select position from progress") == [(self.db.position(),)]

        command = [*DIES_WITH_US, sys.executable, EXPORTER, target]
        with subprocess.Popen(
            command, env={**os.environ, "STRAKE_URL": self.server.url}
        ) as exporter:
            try:
                wait_until(is_done)
            finally:
                exporter.kill()
        return rows(query)

    def test_the_exporter_misses_and_repeats_nothing(self):
        def expect(kept, undone):
            query = "select label from commits where label != '' and position {} in undone"
            self.assertEqual([label for (label,) in self.export(query.format("not"))], kept)
            self.assertEqual([label for (label,) in self.export(query.format(""))], undone)

        self.edit("a")
        self.restart()
        expect(["a"], [])
        self.edit("b")
        self.back_up("first")
        self.restore("first")
        self.edit("c")
        self.back_up("second")
        self.edit("d")
        expect(["a", "b", "c", "d"], [])
        self.restore("second")
        self.edit("e")
        expect(["a", "b", "c", "e"], ["d"])
        self.restore("first")
        self.edit("f")
        expect(["a", "b", "f"], ["c", "d", "e"])

    def test_the_exporter_keeps_drops_and_indexes(self):
        index = self.db.update(lambda tx: tx.create_index("by number"))
        self.db.update(lambda tx: tx.bind(index, "7", self.bolt), label="bind")
        self.db.update(lambda tx: (tx.drop_file("parts"), tx.drop_index("by number")), label="drop")
        query = "select label, kind, id from commits join others using (position) where label != ''"
        self.assertCountEqual(
            self.export(query),
            [
                ("bind", "indexes", str(index)),
                ("drop", "dropped_files", str(self.file)),
                ("drop", "dropped_indexes", str(index)),
                ("drop", "catalogue", None),
            ],
        )

    def commits(self, *flags):
        command = [BIN / "strake", "commits", "--url", self.server.url, *flags]
        done = subprocess.run(command, capture_output=True, timeout=HANG_TIME, check=False)
        labels = [json.loads(line)["label"] for line in done.stdout.splitlines()]
        return done.returncode, [label for label in labels if label]

    def test_the_command_stops_at_a_new_history_only_if_it_goes_on_from_a_position(self):
        before = self.db.position()
        self.edit("a")
        self.back_up("backup")
        self.restore("backup")
        self.edit("b")
        self.assertEqual(self.commits("--after", before), (24, ["a"]))
        self.assertEqual(self.commits(), (0, ["a", "b"]))

    def test_the_command_refuses_a_position_past_the_end(self):
        history, commit = self.db.position().split("-")[:2]
        self.assertEqual(self.commits("--after", f"{history}-{int(commit) + 50}"), (13, []))
