"""Copies who changed what into SQLite, for as long as it runs.

    STRAKE_URL=... python export_trail.py trail.db

Kill it at any moment. It goes on from where it was, with nothing missed or repeated.
"""

import os
import sqlite3
import sys
import time

import strake

TABLES = """
create table if not exists progress (position text);
create table if not exists commits (position text, time real, account text, label text, event text);
create table if not exists changes (position text, object text);
"""


def store(target, page):
    with target:  # One transaction, so the position always matches the rows.
        for entry in page.entries:
            row = (entry.position, entry.time, entry.account, entry.label, entry.event)
            target.execute("insert into commits values (?, ?, ?, ?, ?)", row)
            changes = [(entry.position, str(changed)) for changed in entry.objects]
            target.executemany("insert into changes values (?, ?)", changes)
        target.execute("delete from progress")
        target.execute("insert into progress values (?)", (page.next,))


def main():
    target = sqlite3.connect(sys.argv[1], timeout=60)
    target.executescript(TABLES)
    (position,) = target.execute("select max(position) from progress").fetchone()
    with strake.connect(os.environ["STRAKE_URL"], label="export") as db:
        while True:
            page = db.commits(position)
            if page.next != position:
                store(target, page)
            position = page.next
            if not page.more:
                time.sleep(0.1)


if __name__ == "__main__":
    main()
