"""A backup gets the archive past an unreadable newest file that no `.end` file names."""

from pathlib import Path

from harness import HANG_TIME, SOURCE, Fault, Server, attempt, cli, require, succeed, within


def test_backup_after_the_upgrade():
    succeed(attempt("tar", "-xf", SOURCE / "tests/compatibility/format-1-archive.tar.xz"))
    fault = Fault("bad-read", max(Path("archive").glob("*/*.log")).resolve())
    server = Server("--archive", Path("archive").resolve(), launcher=fault.launcher)
    server.stop()
    server.folder = Path("database")
    succeed(cli("adopt", server.folder, "--current"))
    fault.begin()
    server.start()
    url = succeed(cli("url", server.folder, "--address", server.address))
    succeed(cli("backup", "upgraded", "--url", url))

    def status():
        return cli("status", "--url", url).stdout

    assert within(10, lambda: "is stuck" not in status()), status()


def test_bf2_file_that_was_being_begun():
    server = Server("--archive", Path("archive").resolve())
    succeed(server.cli("put", "name", input="value"))
    server.stop()
    [end] = Path("archive").glob("*/*.end")
    earlier_end, earlier_files = end.read_bytes(), set(end.parent.glob("*.log"))
    server.start()
    succeed(server.cli("backup", "first"))
    require(within(HANG_TIME, lambda: set(end.parent.glob("*.log")) > earlier_files), "a new file")
    server.stop()
    end.write_bytes(earlier_end)  # As if the power had failed before it named the new file.
    server.launcher = Fault("bad-read", max(end.parent.glob("*.log")).resolve()).begin().launcher
    server.start()
    require(within(HANG_TIME, lambda: "is stuck" in server.health()), "the archive to be stuck")
    succeed(server.cli("backup", "second"))
    assert within(10, lambda: "is stuck" not in server.health()), server.health()
