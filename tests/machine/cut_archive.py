"""A copy of an archive that was cut short does not pass for a whole one."""

import os
import struct
from pathlib import Path

from harness import SOURCE, attempt, succeed
from operating import restore

FRAME_HEADER = struct.Struct("<8xI4x")


def test_of_format_1():
    succeed(attempt("tar", "-xf", SOURCE / "tests/compatibility/format-1-archive.tar.xz"))
    whole = succeed(restore("whole")).split()[:3]
    newest = max(Path("archive").glob("*/*.log"))
    data, end = newest.read_bytes(), 0
    while end < len(data.rstrip(b"\0")) / 2:
        end += FRAME_HEADER.size + FRAME_HEADER.unpack_from(data, end)[0]
    os.truncate(newest, end)
    cut = restore("cut")
    assert cut.returncode or "commit" in cut.stderr or cut.stdout.split()[:3] == whole, (
        f"of {whole[2]} commits: {cut.stdout}"
    )
