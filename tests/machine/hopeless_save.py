"""A save that cannot fit, even in the room of the log kept for a stuck archive, makes no gap."""

import os
import shutil
from pathlib import Path

import strake
from harness import (
    HANG_TIME,
    MIB,
    Server,
    fill,
    make_objects,
    mount,
    prepare_machine,
    require,
    succeed,
    within,
    write,
)
from operating import NOT_REQUIRED


def disk(name, size):
    return mount(name, "-t", "tmpfs", "-o", f"size={size}", name)


def is_refused(db, mebibytes):
    try:
        db.update(lambda tx: tx.create(tx.create_file("large"), bytes(mebibytes * MIB)))
    except strake.StorageFull:
        return True
    return False


def upload_is_refused(db, mebibytes):
    try:
        upload = db.upload()
        for _ in range(mebibytes):
            upload.append(os.urandom(MIB))
    except strake.StorageFull:
        return True
    return False


def test_no_gap():
    check_no_gap(lambda db: is_refused(db, 95), pages_apart=True)


def test_no_gap_for_an_upload():
    check_no_gap(lambda db: upload_is_refused(db, 300), pages_apart=False)


def test_no_gap_for_an_upload_with_the_pages_apart():
    check_no_gap(lambda db: upload_is_refused(db, 600), pages_apart=True)


def check_no_gap(save_is_refused, pages_apart):
    logs, archive = disk("logs", "200m"), disk("archive", "20m")
    (logs / "db").mkdir()
    if pages_apart:
        (logs / "db/pages").symlink_to(disk("pages", "500m"))
    server = Server(
        "--archive", archive / "archive", NOT_REQUIRED, folder=logs / "db", memory="1GiB"
    )
    db = server.connect(timeout=HANG_TIME)

    def has_problem(words):
        return any(words in problem for problem in server.status()["problems"])

    [part] = make_objects(db, data=bytes(MIB))
    succeed(server.cli("backup", Path("backup").resolve()))
    fill(archive)
    for i in range(30):
        write(db, part, bytes([i]) * MIB)
    require(within(HANG_TIME, lambda: has_problem("is stuck")), "the archive to be stuck")
    with (logs / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(logs).free - 40 * MIB)
    require(not within(2, lambda: has_problem("has a gap")), "no gap before the save")

    require(save_is_refused(db), "the save to be refused")
    prepare_machine("mount", "-o", "remount,size=200m", archive)  # Room for all that it lacks.
    write(db, part, b"last")
    commit = server.status()["commit"]
    archived = within(HANG_TIME, lambda: server.status()["archive"]["commit"] >= commit)
    require(archived, "the archive to catch up")
    assert not has_problem("has a gap"), server.status()["problems"]
