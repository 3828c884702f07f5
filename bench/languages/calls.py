"""The calls from Python. run.py describes the arguments and the output."""

import struct
import sys
import time

import strake

call, url, seconds, file, after, last, standby, cache_folder = sys.argv[1:]
file, last = int(file), int(last)
WEIGHT = struct.Struct("<Q")
fields_of = WEIGHT.unpack_from

db = strake.connect(url)
ids = [] if call == "open" else db.view(lambda view: [part.id for part in view.scan(file)])


def roll_up(view):
    return sum(fields_of(part.bytes)[0] for part in view.scan(file))


def sum_of_commits(next_page, position):
    total, more = 0, True
    while more:
        entries, position, more, _ = next_page(position)
        total += sum(entry.commit for entry in entries)
    return total


def watch():
    total = heard = 0
    with db.watch(files=file, after=after) as watching:
        while heard < last and (changes := watching.next(10).changes):
            total += sum(change.commit for change in changes)
            heard = changes[-1].commit
    return total


def revision():
    db.drop_revision(db.create_revision("issued", expires_after=3600))
    return len(db.revisions())


def edit(tx):
    for part in ids:
        tx.patch(part, 0, WEIGHT.pack(fields_of(tx.read(part))[0] + 1))
    return len(ids)


def open_afresh():
    options = {"prefer_standby": bool(standby), "cache_folder": cache_folder or None}
    with strake.connect(url, **options) as fresh:
        return fresh.view(roll_up)


timed = {
    "position": lambda: db.position().rpartition("-")[2],
    "history": lambda: sum_of_commits(lambda before: db.history(ids[0], before), None),
    "commits": lambda: sum_of_commits(db.commits, after),
    "watch": watch,
    "revision": revision,
    "read": lambda: db.view(lambda view: sum(fields_of(view.read(part))[0] for part in ids)),
    "scan": lambda: db.view(roll_up),
    "edit": lambda: db.update(edit),
    "open": open_afresh,
}[call]

rounds, until = 0, time.monotonic() + float(seconds)
while rounds < 2 or time.monotonic() < until:
    began = time.perf_counter_ns()
    answer = timed()
    print(time.perf_counter_ns() - began, answer)
    rounds += 1
