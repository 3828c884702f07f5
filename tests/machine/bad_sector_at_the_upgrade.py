"""A backup gets the archive past an unreadable newest file that no `.end` file names."""

from pathlib import Path

from harness import HANG_TIME, SOURCE, Fault, Server, attempt, cli, succeed, within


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

    assert within(HANG_TIME, lambda: "is stuck" not in status()), status()
