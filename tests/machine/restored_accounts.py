"""A restore has the accounts that the database had at that point, less any revoked later."""

import contextlib
import itertools
import shutil
from pathlib import Path

from harness import (
    HANG_TIME,
    SOURCE,
    Fault,
    Server,
    attempt,
    cli,
    make_objects,
    mount,
    prepare_machine,
    real_disk,
    require,
    succeed,
    within,
    without_anchors,
)
from operating import unrecognised


def backed_up(**options):
    """A server that has since been stopped. It has an account, leaver."""
    server = Server("--archive", Path("archive").resolve(), **options)
    server.account("leaver", "read-write")
    make_objects(server.connect(), file="first")
    succeed(server.cli("backup", "backup"))
    server.stop()
    return server


def accounts_of(folder):
    return sorted(line.split()[0] for line in succeed(cli("user", "list", folder)).splitlines())


def restore(*options):
    """Returns the accounts, and what it says on standard error."""
    shutil.rmtree("restored", ignore_errors=True)
    done = cli("restore", "backup", "restored", "--archive", "archive", *options)
    succeed(done)
    return accounts_of("restored"), done.stderr


def expect_accounts_at(commit, server, expected):
    server.start()
    caught_up = within(HANG_TIME, lambda: server.status()["archive"]["commit"] > commit)
    require(caught_up, "the archive to catch up")
    server.stop()
    found, said = restore("--until", commit)
    assert found == expected, f"it has {found} for {expected}, and says {said!r}"


@contextlib.contextmanager
def without_archive(server):
    with unrecognised(server):
        server.start()
        yield
        server.stop()


@contextlib.contextmanager
def archive_away(server):
    Path("archive").rename("away")
    succeed(cli("archive", "skip", server.folder))  # Or its next start would wait.
    yield
    Path("away").rename("archive")


def commit_twice(server):
    """Returns the number of the first commit."""
    db = server.connect()
    make_objects(db, file="earlier")
    earlier = server.status()["commit"]
    make_objects(db, file="later")
    return earlier


def test_change_after_a_crash_while_the_archive_is_stuck():
    server = backed_up()
    with archive_away(server):
        server.start()
        earlier = commit_twice(server)
        server.process.kill()
        server.process.wait()
        server.account("joiner", "read-write")
    expect_accounts_at(earlier, server, ["admin", "leaver"])


def test_change_during_a_run_without_the_archive():
    server = backed_up()
    with without_archive(server):
        earlier = commit_twice(server)
        server.account("joiner", "read-write")
    expect_accounts_at(earlier, server, ["admin", "leaver"])


def test_name_comes_back_after_a_run_without_the_archive():
    server = backed_up()
    with without_archive(server):
        succeed(cli("user", "revoke", server.folder, "leaver"))
        earlier = commit_twice(server)
    server.account("leaver", "read-write")
    server.account("joiner", "read-write")
    expect_accounts_at(earlier, server, ["admin"])


def test_name_comes_back_while_the_archive_is_stuck():
    server = backed_up()
    with archive_away(server):
        server.start()
        succeed(cli("user", "revoke", server.folder, "leaver"))
        earlier = commit_twice(server)
        server.stop()
        server.account("leaver", "read-write")
    expect_accounts_at(earlier, server, ["admin"])


def test_adoption_while_the_archive_is_stuck():
    server = backed_up()
    with archive_away(server):
        server.start()
        earlier = commit_twice(server)
        server.account("joiner", "read-write")
        server.stop()
        succeed(cli("adopt", server.folder, "--current"))
    expect_accounts_at(earlier, server, ["admin", "leaver"])


def test_command_is_killed_at_each_force():
    """As with a commit that was never confirmed, the archive may lack it until the next writer."""
    without_anchors()
    server = backed_up()
    for forces in itertools.count():
        name = f"leaver{forces}"
        server.account(name, "read-write")
        before = accounts_of(server.folder)
        killing = Fault("killed", forces).begin().launcher
        done = cli("user", "revoke", server.folder, name, launcher=killing)
        present, (found, _) = accounts_of(server.folder), restore()
        allowed = [present] if done.returncode >= 0 else [present, before]
        assert found in allowed, f"the database has {present}, and its restore {found}"
        if done.returncode >= 0:
            assert name not in present, "it was not revoked"
            return
        if found != present:
            server.start()
            server.stop()
            assert restore() == (present, ""), "a start did not archive it"


def test_copy_of_the_archive_lacks_a_revocation():
    server = backed_up()
    newest = max(Path("archive").glob("*/*.log"))
    before = newest.read_bytes()
    succeed(cli("user", "revoke", server.folder, "leaver"))
    newest.write_bytes(before)
    assert cli("verify", "archive").returncode == 12, "it verifies"
    assert cli("restore", "backup", "restored", "--archive", "archive").returncode == 12


def test_first_run_after_an_upgrade_has_no_archive():
    without_anchors()
    succeed(attempt("tar", "-xf", SOURCE / "tests/compatibility/format-1-archive.tar.xz"))
    server = Server()
    server.stop()
    server.folder = Path("database")
    succeed(cli("adopt", server.folder, "--current"))
    server.start()
    server.stop()
    added = cli("user", "add", server.folder, "joiner", "--role", "read-write")
    succeed(added)
    assert "a restore will undo it" in added.stderr, "the command gave no warning"
    assert "cannot know" in restore()[1], "the restore gave no warning"


def test_snapshot_on_another_machine():
    without_anchors()
    disk = real_disk("mkfs.ext4", "-q")
    server = backed_up(folder=disk / "db")
    prepare_machine("umount", disk)
    shutil.copy("image", "snapshot")
    mount("disk", "-o", "loop", "image")
    succeed(cli("user", "revoke", server.folder, "leaver"))
    prepare_machine("umount", disk)
    mount("disk", "-o", "loop", "snapshot")  # As on a machine that sees only this and the archive.
    added = cli("user", "add", server.folder, "stranger", "--role", "read-write")
    succeed(added)
    assert "old disk" in added.stderr, f"it says {added.stderr!r}"
    assert restore() == (["admin"], ""), "the snapshot changed the archive"
