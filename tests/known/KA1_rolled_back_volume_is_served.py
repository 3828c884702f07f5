"""A single server whose volume was rolled back serves no old data, though it has no archive."""

import contextlib

from harness import Server, mount, prepare_machine, real_disk
from operating import put


def test_with_no_archive():
    disk = real_disk("mkfs.ext4", "-q")
    server = Server(folder=disk / "db")
    put(server, "old")
    server.stop()
    prepare_machine("umount", disk)
    prepare_machine("cp", "--sparse=always", "image", "snapshot")
    mount("disk", "-o", "loop", "image")
    server.start()
    put(server, "confirmed")
    server.stop()
    prepare_machine("umount", disk)
    mount("disk", "-o", "loop", "snapshot")
    with contextlib.suppress(AssertionError):  # It may be refused.
        server.start()
    assert server.cli("get", "part", "--timeout", 10).stdout != "old"
