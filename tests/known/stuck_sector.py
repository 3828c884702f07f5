"""Pages whose sectors the disk is slow to give up on."""

import contextlib
import itertools
import json
from pathlib import Path

import strake
from harness import (
    HANG_TIME,
    MIB,
    Fault,
    Server,
    background,
    make_objects,
    places_of,
    read,
    require,
    within,
)

READING_THREADS = 32


def mark_of(name):
    return f"the mark of {name}."


def marked(name, size):
    """That many bytes, with a mark to aim a fault at. It is off the middle, where chunks meet."""
    return (bytes(size * 3 // 7) + mark_of(name).encode()).ljust(size, b"\0")


def sectors_of(server, name):
    """The lines that aim a fault at each stored image that has this mark."""
    return [f"{place} {mark_of(name)}" for place in places_of(server, mark_of(name).encode())]


def alone_in_its_sector(db, file):
    """Its page is larger than a sector, so no two such pages have their marks in the same one."""
    with db.begin() as tx:
        part = tx.create(tx.create_file(file), b"0")
        for data in bytes(1900), marked(file, 1900), bytes(1900):
            tx.create_near(part, data)
    return part


def make_filler(db, file):
    def make(tx):
        made = tx.create_file(file)
        for i in range(10):
            tx.create(made, marked(f"{file}, part {i}", MIB))

    db.update(make)


def ids_in(db, file):
    return db.view(lambda view: [part.id for part in view.scan(view.file(file))])


class ColdServer(Server):
    """Its `popular` objects and its `other` one are each on a page that is not in memory."""

    def __init__(self, fault):
        self.kind, self.fault = fault, Fault(fault, "pages/images")
        self.answers = []
        super().__init__(memory="128MiB", launcher=self.fault.launcher)
        with self.connect(timeout=HANG_TIME) as db:
            self.popular = [alone_in_its_sector(db, f"hot {i}") for i in range(READING_THREADS)]
            make_objects(db, 4, bytes(MIB), "between")
            self.other = alone_in_its_sector(db, "other")
            commit = self.status()["commit"]
            for i in range(16):  # More than its memory, so that a restart reads nothing ahead.
                make_filler(db, f"filler {i}")

        def stored():
            store = self.status()["store"]
            return store["checkpoint"] >= commit and store["cleaner_lag_bytes"] == 0

        require(within(HANG_TIME, stored), "the pages to be stored")
        self.stop()
        self.start()
        require(within(HANG_TIME, stored), "the restart to settle")

    def gather_a_crowd(self, wanted, stuck, ask=read):
        """Returns once a client has asked for each, and `stuck` reads wait for the disk.

        A stuck sector is that of the first popular object.
        """

        def try_to_ask(reader, subject):
            with contextlib.suppress(strake.Error):
                self.answers.append(ask(reader, subject))

        observer, polls = self.connect(timeout=HANG_TIME), itertools.count()

        def fetches():
            return json.loads(observer.status_json())["counters"]["messages_received"] - next(polls)

        readers = [self.connect(timeout=HANG_TIME) for _ in wanted]
        before = fetches()
        self.fault.begin(sectors_of(self, "hot 0"))
        for reader, subject in zip(readers, wanted, strict=True):
            background(try_to_ask, reader, subject)
        require(within(HANG_TIME, Path(f"{self.kind}.on.{stuck}").exists), "the reads to wait")
        require(within(HANG_TIME, lambda: fetches() >= before + len(wanted)), "all to ask")
