"""Erasing goes on when another program fills a disk, wherever the log and the pages are."""

import contextlib
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import strake
from harness import MIB, Server, Stopwatch, cli, fill, mount, require, succeed, within

RUNAWAY = """
import os, sys
file, block = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), bytes(1 << 20)
while True:
    try:
        os.write(file, block)
    except OSError:
        pass
"""


def disk(name, size):
    return mount(name, "-t", "tmpfs", "-o", f"size={size}", name)


def move_apart(server, **sizes):
    """Gives each of these parts of its folder a disk of that name and size."""
    for part, size in sizes.items():
        link = Path(server.folder, part)
        link.symlink_to(shutil.move(link, disk(part, size) / part))
    succeed(cli("adopt", server.folder, "--current"))


def server_on_disks(size, **apart):
    """Its folder is on the disk "disk", but for the parts in `apart`."""
    server = Server(folder=disk("disk", size) / "db", memory="1GiB")
    if apart:
        server.stop()
        move_apart(server, **apart)
        server.start()
    return server


def load(db, size, files=50):
    """Makes files of 4 MB, and returns the ids of their objects, shuffled."""
    ids, data, count = [], b"x" * size, 1_000_000 // (size + 8)
    for n in range(files):
        file = db.update(lambda tx, n=n: tx.create_file(f"f{n}"))
        for _ in range(4):
            ids += db.update(lambda tx, file=file: [tx.create(file, data) for _ in range(count)])
    random.Random(1).shuffle(ids)
    return ids


def commits(db, change):
    """Whether it does within 10 s."""

    def once():
        with contextlib.suppress(strake.StorageFull):
            db.update(change)
            return True
        return False

    return within(10, once)


def rest(server):
    require(within(30, lambda: server.status()["store"]["cleaner_lag_bytes"] == 0), "a rest")


def keep_full(folder):
    fill(folder)
    subprocess.Popen([sys.executable, "-c", RUNAWAY, f"{folder}/filler"])


def expect_erasing_to_go_on(db, ids, at_once=1):
    watch = Stopwatch()
    for done in range(0, len(ids), at_once):
        some = ids[done : done + at_once]
        erased = commits(db, lambda tx, some=some: [tx.erase(each) for each in some])
        assert erased, f"erases get StorageFull after {done // at_once} commits"
        require(watch.seconds < 70, f"more time than for {done // at_once} commits")


def cut_unused_end(file, unit):
    used = len(file.read_bytes().rstrip(b"\0"))
    os.truncate(file, used + -used % unit)


def test_ar1_upgraded_with_the_log_apart():
    server = server_on_disks("600M", log="2000M")
    load(server.connect(), 1500)
    rest(server)
    server.stop()
    # Release 0.1 keeps no room for the journal, and no free slab.
    for journal in Path("disk/db/state").glob("*journal*"):
        cut_unused_end(journal, 4096)
    cut_unused_end(Path("disk/db/pages/images"), 4 * MIB)
    Path("disk/db/state/spare").unlink()
    fill("disk")
    server.start()
    db = server.connect()
    for name, _ in db.view(lambda view: list(view.files())):
        assert commits(db, lambda tx, name=name: tx.drop_file(name)), "a drop gets StorageFull"
    added = commits(db, lambda tx: tx.create(tx.create_file("new"), bytes(1000)))
    assert added, f"all is dropped, but a create gets StorageFull: {server.status()['store']}"


def test_ar2_pages_full_and_log_roomy():
    db = server_on_disks("600M", log="3000M", pages="600M").connect()
    ids = load(db, 200)
    fill("pages")
    expect_erasing_to_go_on(db, ids[:50_000])


def test_ar3_pages_and_log_full_apart():
    db = server_on_disks("600M", log="600M", pages="600M").connect()
    ids = load(db, 1000)
    fill("log")
    fill("pages")
    expect_erasing_to_go_on(db, ids[:96_000], at_once=2)


def test_ar4_one_disk_kept_full_after_an_import():
    db = server_on_disks("600M").connect()
    ids = load(db, 200)
    keep_full("disk")
    expect_erasing_to_go_on(db, ids[:50_000])


def test_ar5_one_disk_kept_full_after_a_rest():
    server = server_on_disks("600M")
    db = server.connect()
    ids = load(db, 200)
    rest(server)
    keep_full("disk")
    expect_erasing_to_go_on(db, ids[:200_000])
