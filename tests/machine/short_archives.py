"""An archive that is known to lack commits never passes for a whole one."""

import os
import shutil
import time
from pathlib import Path

import harness
from harness import HANG_TIME, Server, cli, in_time, require, succeed, within
from operating import NOT_REQUIRED, unrecognised

INCOMPLETE = 23


def archived_server(archive, **options):
    server = Server("--archive", Path(archive).resolve(), NOT_REQUIRED, **options)
    succeed(server.cli("backup", "backup"))
    succeed(server.cli("put", "part", input="first"))
    await_health(server)
    return server


def await_health(server):
    require(within(HANG_TIME, lambda: server.health() == "ok"), "a sound archive")


def restart_with(server, archive):
    server.flags = ("--archive", Path(archive).resolve())
    server.start()
    await_health(server)


def test_one_whose_disk_is_full_says_so_until_it_catches_up():
    harness.without_anchors()
    disk = harness.small_disk("32m")
    archive = disk / "archive"
    server = archived_server(archive)
    harness.fill(disk)
    for _ in range(3):
        succeed(server.cli("put", "part", input="x" * 100_000))
    require(within(HANG_TIME, lambda: "is stuck" in server.health()), "the archive to be stuck")
    with server.frozen():
        restored = cli("restore", "backup", "short", "--archive", archive)
        assert restored.returncode == INCOMPLETE and "was behind" in restored.stderr, restored
        assert "was behind" in cli("verify", archive).stdout
        succeed(cli("restore", "backup", "chosen", "--archive", archive, "--until", 1))

    (disk / "filler").unlink()
    await_health(server)
    server.kill()
    succeed(cli("restore", "backup", "whole", "--archive", archive))


def test_one_that_ends_before_the_backup_is_named():
    server = archived_server("old")
    server.stop()
    shutil.copytree("old", "new")
    restart_with(server, "new")
    succeed(server.cli("put", "part", input="second"))
    succeed(server.cli("backup", "later"))
    server.stop()
    restored = cli("restore", "later", "short", "--archive", "old")
    assert restored.returncode == INCOMPLETE and "before the backup" in restored.stderr, restored
    succeed(cli("restore", "later", "whole", "--archive", "new"))


def test_one_that_has_just_been_moved_outlasts_a_power_cut():
    disk = harness.real_disk("mkfs.xfs")
    server = archived_server("old")
    succeed(server.cli("backup", "later"))
    server.stop()
    shutil.move("old", disk / "archive")
    restart_with(server, disk / "archive")
    commit = server.status()["commit"]
    server.kill()
    harness.cut_power(disk)
    restored = succeed(cli("restore", "backup", "restored", "--archive", disk / "archive"))
    assert restored.startswith(f"Restored commit {commit} ")


def test_a_copy_with_an_empty_history_does_not_verify():
    archived_server("archive").stop()
    Path("archive", "f" * 16).mkdir()
    verified = cli("verify", "archive")
    assert verified.returncode == 12 and "f" * 16 in verified.stderr, verified


def test_an_adopted_folder_knows_its_archive_after_a_power_cut():
    disk = harness.real_disk("mkfs.xfs")
    server = archived_server("archive")
    server.stop()
    shutil.copytree(server.folder, disk / "db")
    succeed(cli("adopt", disk / "db", "--current"))
    harness.cut_power(disk)
    succeed(cli("verify", disk / "db"))
    server.folder = disk / "db"
    restart_with(server, "archive")


def await_notice(archive):
    assert within(HANG_TIME, lambda: "was behind" in cli("verify", archive).stdout)


def test_mf9_one_that_a_start_left_out_says_so_until_a_backup():
    harness.without_anchors()
    server = archived_server("archive")
    server.stop()
    with unrecognised(server):
        server.start()
        succeed(server.cli("put", "part", input="second"))
        await_notice("archive")
        server.kill()
    assert cli("restore", "backup", "short", "--archive", "archive").returncode == INCOMPLETE

    server.flags = ("--archive", Path("archive").resolve())
    server.start()
    succeed(server.cli("backup", "later"))
    await_health(server)
    server.stop()
    succeed(cli("restore", "later", "whole", "--archive", "archive"))


def test_mf9_it_says_so_before_that_start_commits():
    harness.without_anchors()

    def is_killed_after_a_prompt_commit():
        """A commit waits 0.8 s at most for an archive, so one that took longer proves nothing."""
        for folder in "backup", disk / "archive", disk / "db":
            shutil.rmtree(folder, ignore_errors=True)
        server = archived_server(disk / "archive", folder=disk / "db")
        server.stop()
        with unrecognised(server, disk / "archive"):
            server.start()
            with server.connect() as db:
                began = time.monotonic()
                harness.make_objects(db)
                took = time.monotonic() - began
                server.kill()
        return took < 0.7

    disk = harness.small_disk("400m")
    assert within(3 * HANG_TIME, is_killed_after_a_prompt_commit)
    assert cli("restore", "backup", "short", "--archive", disk / "archive").returncode == INCOMPLETE


def test_mf10_one_that_commits_outrun_says_so():
    slow = harness.Fault("slow-force", Path("archive").resolve())
    server = archived_server("archive", launcher=slow.launcher)
    db = server.connect()
    [part] = harness.make_objects(db)
    slow.begin()
    harness.repeat(harness.write, db, part, b"later", pause=0.01)

    def restore_is_short():
        shutil.rmtree("short", ignore_errors=True)
        with server.frozen():
            done = cli("restore", "backup", "short", "--archive", "archive")
        return done.returncode == INCOMPLETE and "was behind" in done.stderr

    await_notice("archive")
    assert within(HANG_TIME, restore_is_short)


def test_me10_one_whose_newest_file_is_read_only_says_so_until_a_backup():
    launcher = ("setpriv", "--bounding-set", "-dac_override") if os.geteuid() == 0 else ()
    server = archived_server("archive", launcher=launcher)
    succeed(server.cli("put", "part", input="only the tail is forced"))
    server.kill()
    max(Path("archive").glob("*/*.log")).chmod(0o400)
    server.start()
    succeed(server.cli("put", "part", input="second"))
    await_notice("archive")
    succeed(server.cli("backup", "later"))
    with in_time(15):
        await_health(server)
    server.stop()
    succeed(cli("restore", "backup", "whole", "--archive", "archive"))
