"""Health needs no file from before a backup whose server was restarted during its last step."""

import subprocess
from pathlib import Path

from harness import BIN, HANG_TIME, Fault, Server, require, succeed, within


def test_restart_during_the_manifest():
    server = Server("--archive", Path("archive").resolve())
    succeed(server.cli("backup", "older"))
    succeed(server.cli("put", "name", input="value"))
    earlier = set(Path("archive").glob("*/*.log"))
    fault = Fault("pause", "manifest.new").begin()
    backup = subprocess.Popen(
        [*fault.launcher, BIN / "strake", "backup", "newest", "--url", server.url]
    )
    require(within(HANG_TIME, Path("newest/manifest.new").exists), "the manifest")
    require(within(HANG_TIME, lambda: set(Path("archive").glob("*/*.log")) > earlier), "a new file")
    server.stop()
    server.start()
    fault.end()
    require(backup.wait() == 0, "the backup to finish")
    for file in earlier:
        file.unlink()
    assert not within(5, lambda: "has a gap" in server.health()), server.health()
