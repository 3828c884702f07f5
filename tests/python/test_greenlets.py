"""Greenlets take turns on one thread's stack, even in the middle of a transaction's function."""

import importlib.util
import unittest

from server import ServerTest


@unittest.skipUnless(importlib.util.find_spec("greenlet"), "greenlet is not installed")
class Greenlets(ServerTest):
    def test_l4_interleave_inside_updates_and_views(self):
        output = self.script("""
            from greenlet import getcurrent, greenlet
            main = getcurrent()
            file = db.view(lambda view: view.file("parts"))
            def edit(tx):
                main.switch(tx)
                return tx.create(file, b"nut")
            def look(view):
                main.switch(view)
                return view.lookup("bolt")
            jobs = [greenlet(lambda: db.update(edit)) for _ in range(2)]
            jobs.append(greenlet(lambda: db.view(look)))
            for tx in [job.switch() for job in jobs]:
                print(tx.read(tx.lookup("bolt")))
            print(db.view(lambda view, ids=[job.switch() for job in jobs]: view.read_many(ids)))
        """)
        self.assertEqual(output, "b'bolt'\n" * 3 + "[b'nut', b'nut', b'bolt']\n")
