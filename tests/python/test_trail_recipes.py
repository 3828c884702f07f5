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

    def go_back_to(self, original):
        self.server.kill()
        shutil.rmtree(self.server.folder)
        original.rename(self.server.folder)
        run(BIN / "strake", "adopt", self.server.folder, "--current")
        self.server.start()
        self.db = self.connect()

    def restore_for_a_while(self):
        """Gives the original folder."""
        self.back_up("backup")
        self.server.kill()
        original = Path(shutil.copytree(self.server.folder, self.home / "original"))
        self.restore("backup")
        self.edit("given up")
        return original

    def test_a_mirror_drops_what_it_read_of_a_restore_that_was_given_up(self):
        mirror = Mirror(self.server.url, self.file)
        mirror.step()
        self.edit("real")
        original = self.restore_for_a_while()
        mirror.step()
        self.assertEqual(mirror.objects, {self.bolt: b"given up"})
        self.go_back_to(original)
        wait_until(mirror.step)
        self.assertEqual(mirror.objects, {self.bolt: b"real"})

    def test_so_do_followers_that_met_such_a_restore_only_in_a_view(self):
        followers = [kind(self.server.url, self.file) for kind in (Mirror, Screen)]
        for _ in range(2):  # The second time, there has been no commit since the first.
            for follower in followers:
                wait_until(follower.step)
            original = self.restore_for_a_while()
            for follower in followers:
                follower.refresh(self.db, [self.bolt])
            self.go_back_to(original)
            shutil.rmtree(self.home / "backup")
            for follower in followers:
                wait_until(follower.step)
                self.assertEqual(follower.objects, {self.bolt: b"bolt"}, type(follower))
            self.assertEqual(self.db.commits(self.db.position()).entries, [])

    def test_a_folder_that_is_only_moved_stops_no_mirror(self):
        position = self.db.position()
        self.server.kill()
        self.go_back_to(Path(shutil.copytree(self.server.folder, self.home / "copy")))
        self.assertEqual(self.db.commits(position).entries, [])

    @contextlib.contextmanager
    def exporter(self):
        command = [*DIES_WITH_US, sys.executable, EXPORTER, self.home / "trail.db"]
        with subprocess.Popen(command, env={**os.environ, "STRAKE_URL": self.server.url}) as it:
            try:
                yield it
            finally:
                it.kill()

    def exported(self, query):
        target = sqlite3.connect(self.home / "trail.db", timeout=HANG_TIME)
        with contextlib.closing(target):
            return target.execute(query).fetchall()

    def await_export(self, exporter):
        def is_done():
            self.assertIsNone(exporter.poll())
            with contextlib.suppress(sqlite3.OperationalError):  # It has yet to make its tables.
                return self.exported("select position from progress") == [(self.db.position(),)]

        wait_until(is_done)

    def export(self, query):
        """Runs the exporter until it has caught up."""
        with self.exporter() as exporter:
            self.await_export(exporter)
        return self.exported(query)

    def test_the_exporter_misses_and_repeats_nothing(self):
        def expect(kept, undone):
            query = (
                "select label from commits where label != '' and position {} in undone order by 1"
            )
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

    def test_the_exporter_takes_a_history_that_is_trimmed_for_a_gap(self):
        self.edit("a")
        self.export("select 1")
        kept = self.db.position()
        self.edit("b")
        self.back_up("backup")
        self.server.flags = ("--trail-days", "0")
        self.restore("backup")
        self.edit("c")
        wait_until(lambda: not any((self.server.folder / "pages").glob("trail-*")))
        self.assertRaises(strake.TrailGap, self.db.commits, kept)
        self.assertEqual(self.export("select count(*) from undone"), [(0,)])
        self.assertEqual(self.export("select position from gaps"), [(kept,)])

    def test_so_it_is_for_one_that_an_adoption_ended_even_after_a_restore(self):
        self.edit("a")
        kept = self.db.position()
        history, commit = kept.split("-")[:2]
        self.server.kill()
        run(BIN / "strake", "adopt", self.server.folder, "--new-history")
        self.server.flags = ("--trail-days", "0")
        self.server.start()
        self.db = self.connect()
        for name in "first", "second":
            self.edit(name)
            wait_until(lambda: not any((self.server.folder / "pages").glob("trail-*")))
            self.assertRaises(strake.TrailGap, self.db.commits, kept)
            with self.assertRaises(strake.HistoryDiscarded):
                self.db.commits(f"{history}-{int(commit) + 1}")
            self.back_up(name)
            self.restore(name)

    def test_the_exporter_ends_if_the_server_goes_back_to_a_history_that_it_had_left(self):
        self.edit("a")
        with self.exporter() as exporter:
            self.await_export(exporter)
            original = self.restore_for_a_while()
            self.await_export(exporter)
            self.go_back_to(original)
            self.assertNotEqual(exporter.wait(HANG_TIME), 0)
        undone = "select label from commits where position in undone"
        self.assertEqual(self.export(undone), [("given up",)])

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
