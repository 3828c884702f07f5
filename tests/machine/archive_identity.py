"""The archive belongs to the database, and is known by its identity."""

import subprocess
from pathlib import Path

from harness import BIN, HANG_TIME, Fault, cli, succeed, within, without_anchors
from operating import NOT_REQUIRED, archived, part_in, put, restore

WRONG_FOLDER = 15


def try_to_serve(server, *flags):
    return cli("serve", server.folder, "--listen", "127.0.0.1:0", "--memory", "256MiB", *flags)


def restart_with(server, *flags):
    server.stop()
    server.flags = flags
    server.start()


def start_waiting(server):
    """Gives its log."""
    log = Path("waiting.log")
    serve = [BIN / "strake", "serve", server.folder, "--memory", "256MiB", *server.flags]
    with log.open("w") as opened:
        server.process = subprocess.Popen([*serve, "--listen", server.address], stderr=opened)
    assert within(HANG_TIME, lambda: "nobody is served" in log.read_text()), log.read_text()
    return log


def unmount():
    Path("archive").rename("away")
    Path("archive").mkdir()


def expect_to_restore(value, server, backup="backup", archive="archive"):
    server.await_health()
    put(server, value)
    assert within(HANG_TIME, lambda: (now := server.status())["archive"]["commit"] == now["commit"])
    server.kill()
    succeed(cli("restore", backup, "restored", "--archive", archive))
    assert part_in("restored") == value


def test_a_start_that_names_none_archives_all_the_same():
    server = archived()
    restart_with(server)
    expect_to_restore("confirmed", server)


def test_a_start_that_names_another_is_refused():
    server = archived()
    server.stop()
    refused = try_to_serve(server, "--archive", "archve")
    assert refused.returncode == WRONG_FOLDER, refused.stderr
    assert f"set at {Path('archive').resolve()}." in refused.stderr, refused.stderr
    assert not Path("archve").exists()


def test_another_databases_archive_at_the_same_path_is_refused():
    server = archived()
    server.stop()
    unmount()
    succeed(cli("init", "other"))
    succeed(cli("archive", "set", "other", "archive"))
    assert try_to_serve(server, *server.flags).returncode == WRONG_FOLDER


def test_a_moved_archive_is_recognised_and_remembered():
    server = archived()
    server.stop()
    Path("archive").rename("moved")
    restart_with(server, "--archive", Path("moved").resolve())
    succeed(cli("user", "add", server.folder, "later"))  # This is logged after the path.
    restart_with(server)
    expect_to_restore("confirmed", server, archive="moved")


def test_a_running_server_is_given_an_archive_and_then_another():
    server = archived()
    succeed(cli("archive", "stop", server.folder))
    assert within(HANG_TIME, lambda: "archive" not in server.status())
    server.await_health()
    for name in "second", "third":
        succeed(cli("archive", "set", server.folder, name))
        succeed(server.cli("backup", f"{name}-backup"))
    expect_to_restore("confirmed", server, "third-backup", "third")


def test_a_stopped_server_is_given_another_archive():
    server = archived()
    server.stop()
    succeed(cli("archive", "set", server.folder, "second"))
    assert try_to_serve(server, *server.flags).returncode == WRONG_FOLDER
    restart_with(server)
    succeed(server.cli("backup", "second-backup"))
    expect_to_restore("confirmed", server, "second-backup", "second")


def test_a_restore_from_an_archive_that_was_left_says_so():
    without_anchors()
    server = archived()
    succeed(cli("archive", "set", server.folder, "second"))
    put(server, "elsewhere")
    server.kill()
    done = restore("restored")
    assert done.returncode == 23 and "second" in done.stdout + done.stderr, done


def test_a_stopped_archive_is_not_begun_again_on_its_mount_point():
    server = archived()
    server.stop()
    unmount()
    assert cli("archive", "stop", server.folder).returncode == 23
    server.start()
    put(server, "unarchived")
    server.await_health("has been stopped")
    assert not list(Path("archive").iterdir())


def test_an_archive_that_hangs_can_be_stopped():
    fault = Fault("freeze", "/archive/")
    server = archived(NOT_REQUIRED, launcher=fault.launcher)
    fault.begin()
    put(server, "behind")
    assert cli("archive", "stop", server.folder).returncode == 23
    put(server, "unarchived")
    server.await_health("does not know that it was left")
    succeed(server.cli("backup", "later"))
    server.await_health()


def test_a_server_that_skips_its_archive_catches_it_up_and_then_waits_again():
    server = archived()
    server.stop()
    unmount()
    log = start_waiting(server)
    succeed(cli("archive", "skip", server.folder))
    put(server, "confirmed")
    assert not list(Path("archive").iterdir())
    Path("away").replace("archive")
    assert within(HANG_TIME, lambda: "has caught up" in log.read_text()), log.read_text()
    server.stop()
    unmount()
    start_waiting(server)
    server.stop()
    succeed(cli("restore", "backup", "restored", "--archive", "away"))
    assert part_in("restored") == "confirmed"


def test_a_server_that_waits_goes_on_with_a_new_archive():
    server = archived()
    server.stop()
    unmount()
    start_waiting(server)
    succeed(cli("archive", "set", server.folder, "archive"))
    succeed(server.cli("backup", "second-backup"))
    put(server, "confirmed")
    server.stop()
    succeed(cli("restore", "second-backup", "restored", "--archive", "archive"))
    assert part_in("restored") == "confirmed"
