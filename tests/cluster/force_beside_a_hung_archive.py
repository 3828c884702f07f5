"""`force` brings the last member back, though the archive's server was lost with the others."""

import ctypes
import os
import subprocess
from pathlib import Path

from machines import Cluster

from harness import cli, skip_without, succeed


def lose_all_but_one():
    skip_without("PRIVATE_MOUNTS" in os.environ and Path("/dev/fuse").exists(), "FUSE")
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "saved")
    for machine in cluster.machines:
        machine.kill()
    last = cluster.machines[1]
    # Nobody answers, as on a hard NFS mount.
    options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0"
    failed = ctypes.CDLL(None).mount(b"hung", b"archive", b"fuse", 0, options.encode())
    skip_without(not failed, "FUSE")
    return last


def test_even_with_anyway():
    last = lose_all_but_one()
    try:
        succeed(cli("cluster", "force", last.folder, "--anyway", timeout=30))
    except subprocess.TimeoutExpired:
        state = "still" if (last.folder / "member").exists() else "no longer"
        raise AssertionError(f"it hung, and the folder is {state} a member's") from None


def test_one_that_cannot_be_read_must_be_skipped():
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "saved")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    last = cluster.primary()
    for machine in last, *cluster.others(last):
        machine.kill()
    Path("archive").rename("away")
    refused = cli("cluster", "force", last.folder)
    assert refused.returncode != 0 and "archive skip" in refused.stderr, refused
    succeed(cli("archive", "skip", last.folder))
    succeed(cli("cluster", "force", last.folder))


def test_without_it_the_folder_is_left_as_it_was():
    last = lose_all_but_one()
    before = (last.folder / "member").read_bytes()
    assert "add --anyway" in cli("cluster", "force", last.folder).stderr
    assert (last.folder / "member").read_bytes() == before
