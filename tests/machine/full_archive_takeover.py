"""An archive's disk needs no room to change hands."""

from pathlib import Path

import harness
from harness import Server, cli, succeed

OLD_DISK = 19


def test_mf16_it_is_taken_over_and_back():
    disk = harness.small_disk("64m")
    server = Server("--archive", disk / "archive")
    earlier = server.folder
    succeed(server.cli("backup", "backup"))
    server.stop()
    succeed(cli("restore", "backup", "later", *server.flags))
    harness.fill(disk)

    def expect_refusal(folder):
        refused = cli("serve", folder, "--listen", "127.0.0.1:0", *server.flags)
        assert refused.returncode == OLD_DISK, refused

    server.folder = Path("later").resolve()
    server.start()
    server.stop()
    expect_refusal(earlier)
    succeed(cli("adopt", earlier, "--current"))
    expect_refusal("later")
    server.folder = earlier
    server.start()
