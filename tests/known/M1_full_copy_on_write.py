"""A full btrfs that has a snapshot never stops the server. It does, about one time in twelve."""

import runpy
from pathlib import Path

from harness import real_disk

STEPS = runpy.run_path(str(Path(__file__).parents[1] / "machine/copy_on_write.py"))


def test_btrfs_after_a_snapshot():
    disk = real_disk("mkfs.btrfs", "--mixed")
    subvolume = ("btrfs", "subvolume")
    STEPS["check_full_disk_after_a_copy"](
        disk, (*subvolume, "snapshot", disk), (*subvolume, "delete", "-c")
    )
