"""The cache on disk."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import quiet_forks  # noqa: F401
import strake
from server import ServerTest

TOOL = """
import sys, strake
db = strake.connect(sys.argv[1], cache_folder=sys.argv[2])
db.view(lambda view: view.read(int(sys.argv[3])) and None)
"""


class CacheFolder(ServerTest):
    def setUp(self):
        super().setUp()
        home = tempfile.TemporaryDirectory()
        self.addCleanup(home.cleanup)
        self.folder = Path(home.name) / os.fsdecode(b"caf\xe9")
        self.bytes = os.urandom(500_000)
        self.mesh = self.db.update(lambda tx: tx.create(self.file, self.bytes))

    def read_mesh(self):
        with self.connect(cache_folder=self.folder, cache_folder_bytes=8 << 20) as db:
            self.assertTrue(db.view(lambda view: view.read(self.mesh) == self.bytes))
            return db.counters()

    def test_a_script_that_just_ends_leaves_its_pages_for_the_next(self):
        subprocess.run(
            [sys.executable, "-c", TOOL, self.server.url, self.folder, str(int(self.mesh))],
            check=True,
        )
        counters = self.read_mesh()
        self.assertLess(counters.bytes_received, 10_000)
        self.assertGreater(counters.pages_from_disk, 7)
        self.assertEqual(counters.disk_failures, 0)

    def test_a_forked_child_shares_it(self):
        self.read_mesh()
        with self.connect(cache_folder=self.folder) as parent:
            parent.view(lambda view: len(view.read(self.mesh)))
            child = os.fork()
            if child == 0:
                code = 1
                try:
                    parent.close()
                    code = 0 if self.read_mesh().bytes_received < 10_000 else 2
                finally:
                    os._exit(code)
            self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_bad_options_are_refused(self):
        self.assertRaises(TypeError, self.connect, cache_folder=3)
        self.assertRaises(strake.Misuse, self.connect, cache_folder=__file__)
        self.assertRaises(
            strake.Misuse, self.connect, cache_folder=self.folder, cache_folder_bytes=1
        )


if __name__ == "__main__":
    unittest.main()
