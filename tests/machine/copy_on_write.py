"""Where even overwriting takes space, a full disk refuses commits and never stops the server."""

import contextlib
import shutil

import strake
from harness import (
    Fault,
    Server,
    attempt,
    cli,
    fill,
    make_objects,
    read,
    real_disk,
    skip_without,
    succeed,
    within,
    write,
)


def check_full_disk_after_a_copy(disk, copy, remove):
    server = Server(folder=disk / "db")
    db = server.connect()
    [part] = make_objects(db)
    for turn in range(300):
        write(db, part, bytes([turn % 256]) * 60_000)
    saved = bytes([299 % 256]) * 60_000
    succeed(attempt(*copy, disk / "copy"))

    def ballast_is_its_own():
        pieces = list(disk.glob("db/*/ballast-*"))
        return "shared" not in attempt("filefrag", "-v", *pieces).stdout if pieces else True

    skip_without(shutil.which("filefrag"), "filefrag")
    assert within(60, ballast_is_its_own)
    for _ in range(3):
        fill(disk)
        with contextlib.suppress(strake.StorageFull):
            for turn in range(300):
                write(db, part, bytes([turn % 256]) * 60_000)
                saved = bytes([turn % 256]) * 60_000
        assert server.process.poll() is None, f"the server stopped: {server.log()[-200:]}"
        server.kill()
        server.start()
        db = server.connect()
        assert db.view(lambda view: view.read(part)) == saved

    (disk / "filler").unlink()
    succeed(attempt(*remove, disk / "copy"))

    def commits():
        with contextlib.suppress(strake.StorageFull):
            write(db, part, b"more")
            return True

    assert within(60, commits), "commits do not resume"
    server.stop()


def test_xfs_after_a_reflinking_copy():
    disk = real_disk("mkfs.xfs", "-m", "reflink=1")
    check_full_disk_after_a_copy(disk, ("cp", "-a", "--reflink=always", disk / "db"), ("rm", "-r"))


def test_btrfs_after_a_snapshot():
    disk, subvolume = real_disk("mkfs.btrfs", "--mixed"), ("btrfs", "subvolume")
    check_full_disk_after_a_copy(disk, (*subvolume, "snapshot", disk), (*subvolume, "delete", "-c"))


def test_force_that_lacks_room():
    server = Server(folder=real_disk("mkfs.xfs") / "db")
    [part] = make_objects(server.connect(), data=b"steel")
    for place in ("log/segment", "state/root", "db/pages"):
        server.kill()
        server.launcher = Fault("no-room-to-force", place).begin().launcher
        server.start()
        assert read(server.connect(), part) == b"steel"


def test_force_that_lost_a_write_is_not_repeated():
    server = Server(folder=real_disk("mkfs.xfs") / "db")
    server.stop()
    fault = Fault("lost-write", "log/segment").begin()
    done = cli("serve", server.folder, "--listen", server.address, launcher=fault.launcher)
    assert "cannot force" in done.stderr, done.stderr
