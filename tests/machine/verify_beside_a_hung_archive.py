"""`verify` of a stopped database ends though its archive's mount does not answer."""

import ctypes
import os
import subprocess

from harness import BIN, expect_good_end, skip_without
from operating import archived


def hang(folder):
    """Covers it with a file system that never answers, as a dead NFS server's does."""
    skip_without("PRIVATE_MOUNTS" in os.environ and os.access("/dev/fuse", os.W_OK), "FUSE")
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % os.open("/dev/fuse", os.O_RDWR)
    skip_without(ctypes.CDLL(None).mount(b"dead", folder, b"fuse", 0, options) == 0, "FUSE")


def test_of_a_sound_folder(fault=hang):
    server = archived()
    server.stop()
    fault(b"archive")
    verify = [BIN / "strake", "verify", server.folder]
    expect_good_end(subprocess.Popen(verify, stdout=subprocess.PIPE, text=True), 20)
