"""The programs that old_yard runs beside itself, so that none waits for another's interpreter."""

import json
import random
import select
import sys
import threading
import time

import strake

PATIENCE = 300
SECONDS_BETWEEN_EDITS = 0.005


def edit(url, counter, first_page, pages):
    """Changes a part and raises a count, again and again. Each line that it reads is answered with
    how the edits have fared since the last. It stops at `stop`, and goes on at any other."""
    db = strake.connect(url, timeout=PATIENCE, label="editor")
    report = {"saved": 0, "failed": [], "longest": 0.0}
    stopped = False

    def save(tx, part):
        tx.write(part, random.randbytes(len(tx.read(part))))
        tx.write(counter, b"%d" % (int(tx.read(counter)) + 1))

    while True:
        if select.select([sys.stdin], [], [], None if stopped else SECONDS_BETWEEN_EDITS)[0]:
            if not (order := sys.stdin.readline()):
                return
            print(json.dumps(report), flush=True)
            stopped = order == "stop\n"
            report |= {"failed": [], "longest": 0.0}
            continue
        part = (first_page + random.randrange(pages)) << 32
        began = time.monotonic()
        try:
            db.update(lambda tx, part=part: save(tx, part))
            report["saved"] += 1
        except strake.Error as error:
            report["failed"].append(repr(error))
        report["longest"] = max(report["longest"], time.monotonic() - began)


def crowd(url, count, work):
    """Connects, says so, and at the next line has all work at once. Prints how many succeeded."""
    connections = [strake.connect(url, timeout=PATIENCE, cache_bytes=1 << 20) for _ in range(count)]
    start, done = threading.Event(), []

    def run(db):
        start.wait()
        done.append(work(db))

    threads = [threading.Thread(target=run, args=[db]) for db in connections]
    for thread in threads:
        thread.start()
    print(flush=True)
    sys.stdin.readline()
    start.set()
    for thread in threads:
        thread.join()
    print(sum(done), flush=True)


def scan(url, count, name):
    crowd(url, count, lambda db: db.view(lambda view: bool(next(view.scan(view.file(name))))))


def watch(url, count, part, position):
    """Each resumes far back, and must be told of a change at the trail's end."""

    def follow(db):
        with db.watch([part], after=position) as watched:
            return [change.object for change in watched.next(PATIENCE).changes] == [part]

    crowd(url, count, follow)


def use_up_pages(url, file, pages):
    """Takes pages for large objects, and keeps none. One in 64 is written and then erased."""
    db, large, kept = strake.connect(url, timeout=PATIENCE), bytes(2100), []

    def replace(tx, count):
        for old in kept:
            tx.erase(old)
        made = []
        for _ in range(count):
            before = tx.savepoint()
            for _ in range(63):
                tx.create(file, large)
            tx.roll_back(before)
            made.append(tx.create(file, large))
        return made

    for left in range(pages // 64, 0, -40):
        kept = db.update(lambda tx, left=left: replace(tx, min(left, 40)))
    db.update(lambda tx: replace(tx, 0))


if __name__ == "__main__":
    globals()[sys.argv[1]](*json.loads(sys.argv[2]))
