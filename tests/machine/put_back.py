"""What `strake lost --erase` took from a disk that failed for a long time can be put back."""

import os
from pathlib import Path

from harness import (
    HANG_TIME,
    MIB,
    Fault,
    Server,
    cli,
    make_objects,
    places_of,
    succeed,
    within,
    write,
)

CORRUPT = 12  # An exit code.
MARKS = b"the keel", b"a drawing", b"frame-40"  # In a small object, a chunk and an index.


class Yard:
    """A server that has erased pages of each kind, which still cannot be read."""

    def __init__(self, *flags):
        self.errors = Fault("bad-sectors", "pages/images")
        self.server = server = Server(*flags, memory="32MiB", launcher=self.errors.launcher)
        self.drawing = os.urandom(MIB) + b"a drawing" + os.urandom(MIB)

        def make(tx):
            keel = tx.create(tx.create_file("hull"), b"the keel")
            tx.bind("frame-40", keel)
            return keel, tx.create(tx.create_file("drawings"), self.drawing)

        self.keel, self.large = server.connect(timeout=HANG_TIME).update(make)
        succeed(server.cli("backup", Path("before").resolve()))
        self.churn()
        self.errors.begin(f"{at} {one.decode()}" for one in MARKS for at in places_of(server, one))
        server.start()
        assert server.cli("lost").returncode == CORRUPT
        succeed(server.cli("lost", "--erase"))  # With whichever pages share those blocks.
        assert self.contents() == [None, None, None]

    def contents(self):
        return self.server.connect(timeout=HANG_TIME).view(
            lambda view: [view.find(self.keel), view.find(self.large), view.lookup("frame-40")]
        )

    def churn(self):
        """Has all redo folded and free places reused, and then kills the server."""
        db, commit = self.server.connect(timeout=HANG_TIME), self.server.status()["commit"]
        filler = make_objects(db, 4, bytes(MIB), f"filler after {commit}")
        for _ in range(15):
            for one in filler:
                write(db, one, os.urandom(MIB))
        assert within(HANG_TIME, lambda: self.server.status()["store"]["checkpoint"] > commit)
        self.server.kill()

    def expect_all_back(self):
        assert "Put back" in succeed(self.server.cli("lost", "--put-back"))
        assert self.contents() == [b"the keel", self.drawing, self.keel]
        assert self.server.connect(timeout=HANG_TIME).view(lambda view: view.file("hull"))
        assert succeed(self.server.cli("lost")) == "No page is damaged"


def test_once_the_disk_reads_them():
    yard = Yard()
    server = yard.server
    succeed(server.cli("backup", Path("after").resolve()))
    yard.churn()
    server.start()
    assert "still cannot be read" in succeed(server.cli("lost"))
    assert server.cli("lost", "--put-back").returncode == CORRUPT

    yard.errors.end()
    yard.expect_all_back()


def test_from_a_backup_and_the_archive():
    yard = Yard("--archive", Path("archive").resolve())
    server = yard.server
    commit = server.status()["commit"]
    assert within(HANG_TIME, lambda: server.status()["archive"]["commit"] >= commit)
    server.stop()
    yard.errors.end()
    succeed(cli("restore", "before", "restored", "--archive", "archive"))
    server.folder, server.flags = Path("restored").resolve(), ()
    server.start()
    yard.expect_all_back()


def test_a_restore_of_a_later_backup_frees_the_room():
    server = Yard().server
    succeed(server.cli("backup", Path("after").resolve()))
    server.stop()
    succeed(cli("restore", "after", "restored"))
    server.folder = Path("restored").resolve()
    server.start()
    assert succeed(server.cli("lost")) == "No page is damaged"
    commit = server.status()["commit"]
    assert succeed(server.cli("lost", "--put-back")) == "Nothing is set aside"
    assert server.status()["commit"] > commit, "the chunks of the lost object were not erased"


def test_only_by_an_administrator():
    yard = Yard()
    server = yard.server
    server.account("ann", "read-write")
    editor = succeed(cli("url", server.folder, "--account", "ann", "--address", server.address))
    assert within(HANG_TIME, lambda: cli("status", "--url", editor).returncode == 0)
    yard.errors.end()
    assert "only an administrator" in cli("lost", "--put-back", "--url", editor).stderr
    yard.expect_all_back()
