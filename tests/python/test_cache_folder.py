"""A cache that outlasts its connection."""

import ctypes
import os
import tempfile
from pathlib import Path

import strake
from server import BIN, ServerTest, run


class CacheFolderTest(ServerTest):
    def setUp(self):
        super().setUp()
        home = tempfile.TemporaryDirectory()
        self.addCleanup(home.cleanup)
        self.folder = Path(home.name, "größe", "cache")
        with self.db.begin() as tx:
            self.parts = [tx.create(self.file, os.urandom(1000)) for _ in range(3000)]
        self.first = self.start_tool()

    def start_tool(self, url=None, **options):
        """Checks all that it reads, and gives the bytes that it was sent."""
        with strake.connect(url or self.server.url, cache_folder=self.folder, **options) as db:
            found = db.view(lambda view: list(view.scan(self.file)))
            self.assertEqual(found, self.db.view(lambda view: list(view.scan(self.file))))
            return db.counters().bytes_received

    def test_a_second_start_fetches_only_what_has_changed(self):
        self.db.update(lambda tx: tx.write(self.parts[7], b"changed"))
        self.assertLess(self.start_tool(), self.first / 50)
        (file,) = self.folder.iterdir()
        self.assertEqual([path.stat().st_mode & 0o077 for path in (file, self.folder)], [0, 0])

    def test_the_file_is_private_from_its_creation(self):
        attributes_changed = 4  # Of inotify(7).
        libc = ctypes.CDLL(None)
        with open(libc.inotify_init1(os.O_NONBLOCK), "rb", buffering=0) as events:
            next(self.folder.iterdir()).unlink()
            watched = libc.inotify_add_watch(
                events.fileno(), bytes(self.folder), attributes_changed
            )
            self.assertGreater(watched, 0)
            self.start_tool()
            self.assertIsNone(events.read(4096), "its mode was set only afterwards")
        self.assertEqual(next(self.folder.iterdir()).stat().st_mode & 0o077, 0)

    def test_damage_costs_only_time(self):
        (file,) = self.folder.iterdir()
        sound = file.read_bytes()
        middle = len(sound) // 2
        for damaged in (b"", sound[:middle], sound[:middle] + bytes(9) + sound[middle + 9 :]):
            file.write_bytes(damaged)
            self.assertGreater(self.start_tool(), self.first / 3)
            self.assertLess(self.start_tool(), self.first / 50)

    def test_it_belongs_to_one_account_and_outlasts_no_right(self):
        add = (BIN / "strake", "user", "add", self.server.folder, "sub", "--role", "limited")
        url = run(*add).strip()
        admin = ("sub", "read", "parts", "--url", self.server.url)
        run(BIN / "strake", "grant", *admin)
        self.assertGreater(self.start_tool(url), self.first / 2)
        run(BIN / "strake", "ungrant", *admin)
        with strake.connect(url, cache_folder=self.folder) as db, db.view() as view:
            for part in self.parts[::500]:
                self.assertRaises(strake.Denied, view.read, part)

    def test_a_folder_that_cannot_be_made_is_refused(self):
        (file,) = self.folder.iterdir()
        self.assertRaises(strake.Misuse, strake.connect, self.server.url, cache_folder=file)
