"""Old views and editors share a disk whose reads are slow, or few."""

import random
import threading

from harness import HANG_TIME, Fault, Server, Stopwatch, background, make_objects, repeat, write


class Site:
    """Has far more pages than its server keeps in memory."""

    def __init__(self, fault):
        self.fault = Fault(fault, "pages/images")
        self.server = Server(memory="64MiB", launcher=self.fault.launcher)
        db = self.connect()
        [self.counter] = make_objects(db, file="counter")
        self.parts = []
        for batch in range(16):
            self.parts += make_objects(db, 4000, bytes(1900), f"parts {batch}")

    def connect(self):
        return self.server.connect(timeout=HANG_TIME)

    def read_one(self, db):
        db.view(lambda view: view.read(random.choice(self.parts)))


def test_h2_old_views_on_a_slow_disk():
    site = Site("slow-read")
    views = [site.connect().begin_view() for _ in range(64)]
    for view in views:
        view.read(site.counter)
    site.fault.begin()
    repeat(write, site.connect(), site.counter, b"1", pause=0.05)
    repeat(site.read_one, site.connect())
    Stopwatch().wait_for(3)  # The views are old now.

    done = threading.Semaphore(0)

    def browse(view):
        for part in random.sample(site.parts, 20):
            view.read(part)
        done.release()

    watch = Stopwatch()
    for view in views:
        background(browse, view)
    for _ in views:
        while not done.acquire(timeout=0.1):
            # It takes four seconds on 16 threads, and minutes if each read waits its turn.
            assert watch.seconds < 15, "the views took turns"


def test_e33_scans_leave_an_editor_its_reads():
    site = Site("few-reads")
    site.fault.begin()
    editor = site.connect()

    def reads_in(seconds):
        watch, count = Stopwatch(), 0
        while watch.seconds < seconds:
            site.read_one(editor)
            count += 1
        return count

    def scan(view):
        for batch in random.sample(range(16), 16):
            for _ in view.scan(view.file(f"parts {batch}")):
                pass

    alone = reads_in(3)
    for _ in range(8):
        repeat(site.connect().view, scan)
    beside_scans = reads_in(6) / 2
    assert beside_scans > alone / 8, f"{beside_scans} reads, and {alone} with no scans"
