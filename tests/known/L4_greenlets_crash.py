"""Greenlets that interleave inside `update` work, or get Misuse."""

import importlib.util

from harness import Server, expect_good_end, require

PROGRAM = """
import contextlib, greenlet
db, main = strake.connect(url), greenlet.getcurrent()

def edit(name):
    def work(tx):
        file = tx.create_file(name)
        main.switch()
        tx.create(file, b"part")
    with contextlib.suppress(strake.Misuse):
        db.update(work)

for turn in range(20):
    editors = [greenlet.greenlet(edit) for _ in range(3)]
    for number, editor in enumerate(editors):
        editor.switch(f"{turn} {number}")
    while any(editors):
        for editor in editors:
            editor.switch()
    db.status_json()
"""


def test_interleaved_updates():
    require(importlib.util.find_spec("greenlet"), "the package greenlet")
    expect_good_end(Server().python(PROGRAM))
