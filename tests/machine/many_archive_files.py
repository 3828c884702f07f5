"""No commit waits while the server checks each file that the archive has had since a backup."""

from pathlib import Path

from harness import Fault, require
from operating import archived, put

FILES = 40


def with_many_files():
    """Gives a stopped server, and its files. Each backup that runs out of room begins one."""
    server = archived()
    for _ in range(FILES):
        put(server, "a file")
        server.cli("backup", "failed", launcher=("prlimit", "--fsize=512"))
    server.stop()
    files = sorted(Path("archive").glob("*/*.log"))
    require(len(files) > FILES, "a file for each backup")
    return server, files


def test_a_start_confirms_commits_before_it_has_flushed_the_older_files():
    server, files = with_many_files()
    fault = Fault("pause", files[5].name).begin()
    server.launcher = fault.launcher
    server.start()
    assert server.cli("put", "part", input="archived").returncode == 0
    assert any(b"archived" in file.read_bytes() for file in Path("archive").glob("*/*.log"))


def test_a_gap_among_the_older_files_is_still_found():
    server, files = with_many_files()
    files[5].rename("away")
    server.start()
    server.await_health("has a gap")
    Path("away").rename(files[5])
    server.await_health()


def test_health_is_not_good_before_the_check_has_come_to_a_gap():
    server, files = with_many_files()
    files[5].rename("away")
    fault = Fault("pause", files[10].name).begin()
    server.launcher = fault.launcher
    server.start()
    put(server, "confirmed")
    assert server.status()["problems"]
    fault.end()
    server.await_health("has a gap")
