"""The server follows references, for a hint or as a guess, to pages that are only on its disk."""

import random
import struct
from concurrent.futures import ThreadPoolExecutor

import strake
from harness import HANG_TIME, Fault, Server, make_objects, read, within


class Site:
    """Each small part has a page to itself, and they are too many for a restart to load."""

    def __init__(self, fault, parts=16000, memory="64MiB"):
        self.fault = Fault(fault, "pages/images")
        self.server = Server(memory=memory, launcher=self.fault.launcher)
        self.parts = []
        db = self.connect()
        for batch in range(parts // 1000):
            self.parts += db.update(lambda tx, name=str(batch): self._make_parts(tx, name))
        self.forget_pages()

    def forget_pages(self):
        assert within(HANG_TIME, lambda: self.server.status()["store"]["cleaner_lag_bytes"] == 0)
        self.server.stop()
        self.server.start()

    @staticmethod
    def _make_parts(tx, name):
        file = tx.create_file(name)
        return [tx.create(file, bytes(size)) for size in [100, *[1790] * 4] * 1000][::5]

    def connect(self, timeout=HANG_TIME):
        return self.server.connect(timeout=timeout)

    def assemble(self, parts):
        references = struct.pack(f"<{len(parts)}Q", *parts)
        return make_objects(self.connect(), data=references, file="assembly")[0]


def test_a_hint_does_not_time_out_on_a_slow_disk():
    site = Site("few-reads")
    parts = site.parts[::8]  # Too far apart to be read together, so they take ten seconds.
    view = site.connect(timeout=5).begin_view()
    site.fault.begin()
    view.prefetch(parts, strake.Follow())
    assert all(view.read(part) == bytes(100) for part in parts)


def test_guesses_do_not_time_a_read_out():
    site = Site("few-reads")
    parts = random.Random(1).sample(site.parts, 4000)
    assembly = site.assemble(parts)
    view = site.connect(timeout=5).begin_view()
    site.fault.begin()
    view.read(assembly)
    assert all(view.read(part) == bytes(100) for part in parts[:1500])


def test_hints_keep_within_memory():
    site = Site("slow-read", 24000, memory="128MiB")

    def hint(db):
        db.view(lambda view: view.prefetch(random.sample(site.parts, 4000), strake.Follow()))

    clients = [site.connect() for _ in range(32)]
    site.fault.begin()
    with ThreadPoolExecutor(len(clients)) as threads:
        list(threads.map(hint, clients))
    peak = site.server.peak_memory()
    assert peak < 200, f"{peak:.0f} MiB"


def test_health_tells_of_a_read_that_failed_for_a_hint():
    site = Site("bad-read")
    assembly = site.assemble(site.parts[:100])
    db = site.connect()
    read(db, assembly)
    site.fault.begin()
    db.view(lambda view: view.prefetch([assembly], strake.Follow()))
    assert "cannot read" in str(site.server.status()["problems"])
