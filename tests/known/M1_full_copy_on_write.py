"""A full btrfs that has a snapshot never stops the server. It does, about one time in twelve."""

import runpy
import time
from pathlib import Path

import strake
from harness import attempt, real_disk, succeed

STEPS = runpy.run_path(str(Path(__file__).parents[1] / "machine/copy_on_write.py"))


def test_btrfs_after_a_snapshot():
    subvolume, deadline = ("btrfs", "subvolume"), time.monotonic() + 60
    while time.monotonic() < deadline:
        disk = real_disk("mkfs.btrfs", "--mixed")
        try:
            STEPS["check_full_disk_after_a_copy"](
                disk, (*subvolume, "snapshot", disk), (*subvolume, "delete", "-c")
            )
        except strake.Error as error:
            log = max(Path().glob("tmp*/log"), key=lambda path: path.stat().st_mtime)
            raise AssertionError(f"the server's last words: {log.read_text()[-150:]}") from error
        succeed(attempt("umount", disk))
        Path("image").unlink()
