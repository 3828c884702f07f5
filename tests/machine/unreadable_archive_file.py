"""A backup gets the archive past an unreadable newest file that no `.end` file names."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import HANG_TIME, SOURCE, Fault, Server, attempt, cli, require, succeed, within

DISK_ERROR = 18  # An exit code.


def end_the_wait(server):
    waited = within(HANG_TIME, lambda: "nobody is served" in server.log())
    succeed(cli("archive", "skip", server.folder))
    return waited


def back_up_at_the_upgrade(folder):
    """Serves one of the fixture's folders while the archive's newest file cannot be read."""
    succeed(attempt("tar", "-xf", SOURCE / "tests/compatibility/format-1-archive.tar.xz"))
    fault = Fault("bad-read", max(Path("archive").glob("*/*.log")).resolve())
    server = Server(launcher=fault.launcher)
    server.stop()
    server.folder, server.flags = Path(folder), ("--archive", Path("archive").resolve())
    succeed(cli("adopt", server.folder, "--current"))
    fault.begin()
    with ThreadPoolExecutor() as pool:
        waited = pool.submit(end_the_wait, server)
        server.start()
    assert waited.result(), "it served without knowing where the archive ends"
    server.url = succeed(cli("url", server.folder, "--address", server.address))
    require(within(HANG_TIME, lambda: "is stuck" in server.health()), "the archive to be stuck")
    succeed(server.cli("backup", "upgraded"))
    return server, fault


def expect_the_present(server, backup, launcher):
    succeed(server.cli("put", "later", input="value"))
    assert within(10, lambda: server.health() == "ok"), server.health()
    restored = succeed(
        cli("restore", backup, "restored", "--archive", "archive", launcher=launcher)
    )
    assert restored.startswith(f"Restored commit {server.status()['commit']} "), restored


def test_backup_after_the_upgrade():
    server, fault = back_up_at_the_upgrade("database")
    expect_the_present(server, "upgraded", fault.launcher)
    earlier = cli("restore", "backup", "earlier", "--archive", "archive", launcher=fault.launcher)
    assert earlier.returncode == DISK_ERROR, earlier


def test_older_copy_is_not_joined_to_the_file():
    server, fault = back_up_at_the_upgrade("older")
    for number in range(5):
        succeed(server.cli("put", "astray", input=str(number)))
    assert within(10, lambda: server.health() == "ok"), server.health()
    server.stop()
    fault.end()
    restore = ("restore", "backup", "restored", "--archive", "archive")
    assert "another copy" in cli(*restore).stderr
    assert succeed(cli(*restore, "--until", 4)).startswith("Restored commit 4 ")


def test_file_that_was_being_begun():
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
    expect_the_present(server, "second", server.launcher)


def test_blank_file_that_was_passed_is_no_gap():
    server = Server("--archive", Path("archive").resolve())
    succeed(server.cli("put", "name", input="value"))
    for number in range(3):  # The files' names run ahead of the commits.
        succeed(server.cli("backup", f"backup-{number}"))
    server.stop()
    [end] = Path("archive").glob("*/*.end")
    earlier_end, earlier_files = end.read_bytes(), set(end.parent.glob("*.log"))
    server.start()
    succeed(server.cli("backup", "first"))
    require(within(HANG_TIME, lambda: set(end.parent.glob("*.log")) > earlier_files), "a new file")
    server.stop()
    end.write_bytes(earlier_end)
    passed = max(end.parent.glob("*.log")).resolve()
    server.launcher = Fault("bad-read", passed).begin().launcher
    server.start()
    require(within(HANG_TIME, lambda: "is stuck" in server.health()), "the archive to be stuck")
    succeed(server.cli("backup", "second"))
    require(within(HANG_TIME, lambda: server.health() == "ok"), "a sound archive")
    server.stop()
    passed.write_bytes(b"")  # As a power cut leaves a file that was never forced.
    done = cli("verify", "archive")
    assert done.returncode == 0, done.stderr
