"""Copies who changed what into SQLite, for as long as it runs.

    STRAKE_URL=... python export_trail.py trail.db

Kill it at any moment. It goes on from where it was, with nothing missed or repeated. `gaps` has
each place where the trail lacked entries or a new history began, and `undone` has the exported
commits that a restore has left out.
"""

import bisect
import itertools
import os
import sqlite3
import sys
import time

import strake

TABLES = """
create table if not exists progress (position text);
create table if not exists commits (position text, time real, account text, label text, event text);
create index if not exists commits_by_position on commits (position);
create table if not exists changes (position text, object text);
create table if not exists others (position text, kind text, id text);
create table if not exists gaps (position text, reason text);
create table if not exists undone (position text primary key);
"""
OTHER_KINDS = ("emptied_files", "dropped_files", "indexes", "dropped_indexes")


def store(target, entry):
    position = entry.position
    # A later restore may bring back what an earlier one undid.
    target.execute("delete from undone where position = ?", (position,))
    if target.execute("select 1 from commits where position = ?", (position,)).fetchone():
        return
    row = (position, entry.time, entry.account, entry.label, entry.event)
    target.execute("insert into commits values (?, ?, ?, ?, ?)", row)
    changes = [(position, str(changed)) for changed in entry.objects]
    target.executemany("insert into changes values (?, ?)", changes)
    others = [(position, kind, str(it)) for kind in OTHER_KINDS for it in getattr(entry, kind)]
    others += [(position, "catalogue", None)] * entry.catalogue
    target.executemany("insert into others values (?, ?, ?)", others)


def is_discarded(db, position):
    try:
        db.commits(position, most=1)
    except (strake.HistoryDiscarded, strake.TrailGap) as error:
        return isinstance(error, strake.HistoryDiscarded)
    return False


def go_back(db, target):
    """Returns the last exported position that the database has, and marks the later ones."""
    newest_first = "select position from commits where position not in undone order by rowid desc"
    rows = (position for (position,) in target.execute(newest_first))
    later = []
    # Of each history, the database has the commits up to some point.
    for _, history in itertools.groupby(rows, key=lambda position: position.partition("-")[0]):
        while batch := list(itertools.islice(history, 10_000)):
            kept = bisect.bisect(batch, False, key=lambda position: not is_discarded(db, position))
            later += batch[:kept]
            if kept < len(batch):
                target.executemany("insert into undone values (?)", zip(later))
                return batch[kept]
    return None


def export_some(db, target, position):
    """Returns the next position, and whether there is more to export just now."""
    try:
        page = db.commits(position)
    except strake.TrailGap as gap:
        target.execute("insert into gaps values (?, ?)", (position, str(gap)))
        return gap.next, True
    except strake.HistoryDiscarded as error:
        db.position()  # This raises it again if the connection is of no more use.
        kept = go_back(db, target)
        if kept is None:  # The trail may only have lost them all.
            target.execute("insert into gaps values (?, ?)", (position, str(error)))
        return kept, True
    for entry in page.entries:
        store(target, entry)
    return page.next, page.more


def main():
    target = sqlite3.connect(sys.argv[1], timeout=60)
    target.executescript(TABLES)
    (position,) = target.execute("select max(position) from progress").fetchone()
    with strake.connect(os.environ["STRAKE_URL"], label="export") as db:
        while True:
            with target:  # One transaction, so the position always matches the rows.
                reached, more = export_some(db, target, position)
                if reached != position:
                    target.execute("delete from progress")
                    target.execute("insert into progress values (?)", (reached,))
            position = reached
            if not more:
                time.sleep(0.1)


if __name__ == "__main__":
    main()
