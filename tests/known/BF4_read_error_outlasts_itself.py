"""Health is ok soon after a slow read error in the archive has passed."""

from pathlib import Path

from harness import HANG_TIME, MIB, Fault, Server, make_objects, require, succeed, within


def test_error_that_took_two_seconds():
    server = Server("--archive", Path("archive").resolve())
    succeed(server.cli("backup", "backup"))
    make_objects(server.connect(), data=bytes(MIB))
    server.stop()
    fault = Fault("slow-bad-read", max(Path("archive").glob("*/*.log")).resolve()).begin()
    server.launcher = fault.launcher
    server.start()
    require(within(HANG_TIME, lambda: "is stuck" in server.health()), "the archive to be stuck")
    # A backup that fails begins a file, and leaves the earlier one needed.
    server.cli("backup", "unfinished", launcher=("prlimit", "--fsize=4096"))
    require(within(HANG_TIME, lambda: "may have a gap" in server.health()), "the error's report")
    fault.end()
    assert within(15, lambda: "may have a gap" not in server.health()), server.health()
