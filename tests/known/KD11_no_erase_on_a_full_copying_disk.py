"""Erases go on on a full disk, even where overwriting takes space."""

from harness import Server, attempt, fill, make_objects, real_disk, succeed


def erase_once_it_is_full(disk, *copy):
    server = Server(folder=disk / "db")
    db = server.connect(timeout=10)
    parts = make_objects(db, 3000, bytes(1000))
    succeed(attempt(*copy, disk / "copy"))
    for turn, part in enumerate(parts):
        if turn % 1000 == 0:
            fill(disk)
        with db.begin() as tx:
            tx.erase(part)


def test_xfs():
    erase_once_it_is_full(
        real_disk("mkfs.xfs", "-m", "reflink=1"), "cp", "-a", "--reflink=always", "disk/db"
    )


def test_btrfs():
    erase_once_it_is_full(
        real_disk("mkfs.btrfs", "--mixed"), "btrfs", "subvolume", "snapshot", "disk"
    )
