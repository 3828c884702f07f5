"""A folder stays refused once `strake user` has seen in the archive that it is an old disk."""

import shutil
from pathlib import Path

from harness import Server, attempt, cli, mount, real_disk, succeed, without_anchors

OLD_DISK = 19


def test_nc2_that_lacks_only_a_revocation():
    without_anchors()
    disk = real_disk("mkfs.ext4", "-q")
    server = Server("--archive", Path("archive").resolve(), folder=disk / "db")
    server.account("ann", "read-write")
    server.stop()
    succeed(attempt("umount", disk))
    shutil.copy("image", "snapshot")
    mount(disk, "-o", "loop", "image")
    succeed(cli("user", "revoke", server.folder, "ann"))
    succeed(attempt("umount", disk))
    mount(disk, "-o", "loop", "snapshot")

    assert "old disk" in cli("user", "add", server.folder, "bob").stderr
    assert cli("user", "add", server.folder, "cy").returncode == OLD_DISK
    assert cli("serve", server.folder, "--listen", "127.0.0.1:0").returncode == OLD_DISK
