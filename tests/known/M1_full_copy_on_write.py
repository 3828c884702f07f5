"""A full disk refuses commits, and never stops the server."""

import contextlib

import strake
from harness import Server, attempt, fill, make_objects, real_disk, succeed, write


def test_xfs_after_a_reflinking_copy():
    disk = real_disk("mkfs.xfs", "-m", "reflink=1")
    server = Server(folder=disk / "db")
    db = server.connect(timeout=3)
    [part] = make_objects(db)
    succeed(attempt("cp", "-a", "--reflink=always", disk / "db", disk / "copy"))
    fill(disk)
    with contextlib.suppress(strake.Error):
        for turn in range(300):
            write(db, part, bytes([turn % 256]) * 60_000)
    assert server.process.poll() is None, f"the server stopped: {server.log()[-200:]}"
