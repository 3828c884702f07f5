"""A restore from an archive that the database has left says so."""

import shutil
from pathlib import Path

from harness import (
    HANG_TIME,
    Server,
    anchored_commit,
    await_anchor,
    cli,
    succeed,
    within,
    without_anchors,
)
from operating import archived, put, restore, serve_instead, set_archive

INCOMPLETE = 23


def expect_to_be_called_short(server):
    put(server, "confirmed")
    attempts = iter(range(100_000))
    assert within(HANG_TIME, lambda: restore(f"try-{next(attempts)}").returncode == INCOMPLETE)


def restored_as_new():
    server = archived()
    server.stop()
    succeed(restore("new"))
    return server


def copied():
    without_anchors()
    server = archived()
    server.stop()
    shutil.copytree("archive", "copy")
    return server


def test_for_a_copy_that_a_start_names():
    server = copied()
    serve_instead(server, server.folder, "--archive", Path("copy").resolve())
    expect_to_be_called_short(server)
    server.stop()
    done = cli("restore", "backup", "whole", "--archive", "copy")
    assert (done.returncode, done.stderr) == (0, "")


def test_for_a_copy_that_is_set():
    server = copied()
    succeed(cli("archive", "set", server.folder, "copy"))
    serve_instead(server, server.folder)
    expect_to_be_called_short(server)


def test_for_a_copy_that_a_command_is_the_first_to_use():
    server = copied()
    succeed(cli("archive", "set", server.folder, "copy"))
    server.account("later", "read-write")
    serve_instead(server, server.folder)
    expect_to_be_called_short(server)


def test_not_for_another_path_to_the_same_folder():
    server = archived()
    Path("link").symlink_to("archive")
    serve_instead(server, server.folder, "--archive", Path("link").absolute())
    server.stop()
    done = restore("restored")
    assert (done.returncode, done.stderr) == (0, "")


def test_while_it_was_not_mounted():
    without_anchors()
    server = archived()
    server.stop()
    Path("archive").rename("away")
    done = cli("archive", "stop", server.folder)
    assert done.returncode == INCOMPLETE and "has not been told" in done.stderr, done
    Path("away").rename("archive")
    serve_instead(server, server.folder)
    expect_to_be_called_short(server)


def left_unmounted_for_another():
    without_anchors()
    server = archived()
    Path("archive").rename("away")
    assert cli("archive", "set", server.folder, "second").returncode == INCOMPLETE
    assert within(HANG_TIME, lambda: "archive" in server.status())
    put(server, "confirmed")
    return server


def test_once_it_is_mounted_again_however_late():
    server = left_unmounted_for_another()
    server.await_health("does not know that it was left")
    serve_instead(server, server.folder)
    server.await_health("does not know that it was left")
    Path("away").rename("archive")
    assert within(HANG_TIME, lambda: "that it was left" not in str(server.status()["problems"]))
    assert restore("restored").returncode == INCOMPLETE


def test_a_backup_ends_the_problem_of_one_that_is_gone():
    server = left_unmounted_for_another()
    server.await_health("does not know that it was left")
    succeed(server.cli("backup", "later"))
    server.await_health()


def test_one_that_was_told_is_no_problem_when_it_goes():
    server = archived()
    server.stop()
    succeed(cli("archive", "stop", server.folder))
    shutil.rmtree("archive")
    serve_instead(server, server.folder)
    server.await_health()
    assert not (server.folder / "archives-to-mark").exists()


def test_if_its_mark_has_become_zeros():
    without_anchors()
    server = archived()
    server.stop()
    [mark] = Path("archive").glob("*/*.ahead")
    mark.write_bytes(bytes(mark.stat().st_size))
    assert restore("restored").returncode == INCOMPLETE
    server.start()
    assert within(HANG_TIME, lambda: "was behind" not in cli("verify", "archive").stdout)


def test_in_a_later_history():
    without_anchors()
    server = restored_as_new()
    serve_instead(server, "new", *set_archive("new", "archive"))
    assert within(HANG_TIME, lambda: (now := server.status())["archive"]["commit"] == now["commit"])
    server.stop()
    succeed(cli("archive", "set", server.folder, "second"))
    done = restore("restored")
    assert done.returncode == INCOMPLETE and "went on archiving in" in done.stderr, done


def test_for_a_later_history_that_never_had_it():
    server = restored_as_new()
    serve_instead(server, "new")
    before = server.status()["commit"]
    put(server, "confirmed")
    assert within(HANG_TIME, lambda: anchored_commit(server.address) > before)
    server.kill()
    done = restore("restored")
    assert done.returncode == INCOMPLETE and "this machine has served" in done.stderr, done


def saved_at_another_address(*flags):
    """In a restore that is served without the archive. Gives its server, which still runs."""
    original = archived()
    later = Server()  # While the original has its port.
    original.stop()
    succeed(cli("restore", "backup", "new", "--archive", "archive", *flags))
    serve_instead(later, "new")
    later.url = succeed(cli("url", "new"))
    put(later, "confirmed")
    await_anchor(later.address, later.status()["commit"])
    return later


def test_for_a_later_history_at_another_address():
    later = saved_at_another_address()
    later.kill()
    done = restore("restored")
    assert done.returncode == INCOMPLETE and f"at {later.address}" in done.stderr, done


def test_not_for_a_trial_at_another_address():
    saved_at_another_address("--trial").kill()
    done = restore("restored")
    assert (done.returncode, done.stderr) == (0, "")


def test_of_changes_to_the_accounts_with_until():
    server = archived()
    commit = server.status()["commit"]
    put(server, "a mistake")
    server.stop()
    succeed(cli("archive", "stop", server.folder))
    done = cli("restore", "backup", "restored", "--archive", "archive", "--until", commit)
    assert done.returncode == 0 and "cannot know of all later changes" in done.stderr, done


def test_not_if_it_has_come_back():
    server = archived()
    server.stop()
    succeed(cli("archive", "stop", server.folder))
    serve_instead(server, server.folder)
    put(server, "while it was stopped")
    commit = server.status()["commit"]
    put(server, "a mistake")
    server.stop()
    succeed(cli("archive", "set", server.folder, "archive"))
    serve_instead(server, server.folder)
    assert within(HANG_TIME, lambda: server.health() == "ok"), server.health()
    server.stop()
    done = cli("restore", "backup", "restored", "--archive", "archive", "--until", commit)
    assert (done.returncode, done.stderr) == (0, "")
    serve_instead(server, "restored", "--archive", Path("archive").resolve())
    assert "archive" in server.status()
