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


def disk(name, size):
    return mount(name, "-t", "tmpfs", "-o", f"size={size}", name)


def is_refused(db, mebibytes):
    try:
        db.update(lambda tx: tx.create(tx.create_file("large"), bytes(mebibytes * MIB)))
    except strake.StorageFull:
        return True
    return False


def test_no_gap():
    logs, pages, archive = disk("logs", "200m"), disk("pages", "500m"), disk("archive", "20m")
    (logs / "db").mkdir()
    (logs / "db/pages").symlink_to(pages)
    server = Server("--archive", archive / "archive", folder=logs / "db", memory="1GiB")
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

    require(is_refused(db, 95), "the save to be refused")
    prepare_machine("mount", "-o", "remount,size=100m", archive)  # Room for all that it lacks.
    write(db, part, b"last")
    commit = server.status()["commit"]
    archived = within(HANG_TIME, lambda: server.status()["archive"]["commit"] >= commit)
    require(archived, "the archive to catch up")
    assert not has_problem("has a gap"), server.status()["problems"]
