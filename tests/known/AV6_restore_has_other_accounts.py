"""A restore has the accounts that the database had at that point."""

import contextlib
import itertools
from pathlib import Path

from harness import HANG_TIME, Fault, Server, cli, make_objects, require, succeed, within


def backed_up():
    """A server that has since been stopped."""
    server = Server("--archive", Path("archive").resolve())
    make_objects(server.connect(), file="first")
    succeed(server.cli("backup", "backup"))
    server.stop()
    return server


def accounts_of(folder):
    return sorted(line.split()[0] for line in succeed(cli("user", "list", folder)).splitlines())


def restored(folder, *options):
    succeed(cli("restore", "backup", folder, "--archive", "archive", *options))
    return folder


def test_change_after_a_power_cut_while_the_archive_is_stuck():
    server = backed_up()
    Path("archive").rename("away")
    server.start()
    db = server.connect()
    make_objects(db, file="earlier")
    earlier = server.status()["commit"]
    make_objects(db, file="later")
    server.stop()
    Path(server.folder, "unarchived").unlink()  # It is never forced.
    server.account("joiner", "read-write")
    server.start()
    Path("away").rename("archive")
    caught_up = within(HANG_TIME, lambda: server.status()["archive"]["commit"] > earlier)
    require(caught_up, "the archive to catch up")
    found = accounts_of(restored("restored", "--until", earlier))
    assert found == ["admin"], f"a commit from before joiner was added has {found}"


def expect_accounts_at(commit, server, expected):
    server.start()
    caught_up = within(HANG_TIME, lambda: server.status()["archive"]["commit"] > commit)
    require(caught_up, "the archive to catch up")
    server.stop()
    done = cli("restore", "backup", "restored", "--archive", "archive", "--until", commit)
    succeed(done)
    found = accounts_of("restored")
    assert found == expected, f"it has {found} for {expected}, and says {done.stderr!r}"


@contextlib.contextmanager
def without_archive(server):
    flags, server.flags = server.flags, ()
    server.start()
    yield
    server.stop()
    server.flags = flags


def commit_twice(server):
    """Returns the number of the first commit."""
    db = server.connect()
    make_objects(db, file="earlier")
    earlier = server.status()["commit"]
    make_objects(db, file="later")
    return earlier


def test_change_during_a_run_without_the_archive():
    server = backed_up()
    with without_archive(server):
        earlier = commit_twice(server)
        server.account("joiner", "read-write")
    expect_accounts_at(earlier, server, ["admin"])


def test_older_accounts_are_changed_after_a_run_without_the_archive():
    server = backed_up()
    server.account("leaver", "read-write")
    server.start()  # So that the archive's log has it.
    server.stop()
    accounts = Path(server.folder, "accounts.json")
    older = accounts.read_bytes()
    with without_archive(server):
        succeed(cli("user", "revoke", server.folder, "leaver"))
        earlier = commit_twice(server)
    accounts.write_bytes(older)
    server.account("joiner", "read-write")
    expect_accounts_at(earlier, server, ["admin"])


def test_older_accounts_replace_a_revocation_that_was_made_on_a_full_disk():
    server = backed_up()
    server.account("leaver", "read-write")
    accounts = Path(server.folder, "accounts.json")
    older = accounts.read_bytes()
    Path("archive").rename("away")
    server.start()
    succeed(cli("user", "revoke", server.folder, "leaver"))
    Path(server.folder, "accounts-newest.json").write_bytes(older)  # As if there had been no room.
    earlier = commit_twice(server)
    server.stop()
    accounts.write_bytes(older)
    Path("away").rename("archive")
    expect_accounts_at(earlier, server, ["admin"])


def test_adoption_while_the_archive_is_stuck():
    server = backed_up()
    Path("archive").rename("away")
    server.start()
    earlier = commit_twice(server)
    server.account("joiner", "read-write")
    server.stop()
    succeed(cli("adopt", server.folder, "--current"))
    Path("away").rename("archive")
    expect_accounts_at(earlier, server, ["admin"])


def test_av3_killed_command_that_is_not_repeated():
    folder = backed_up().folder
    for forces in itertools.count():
        name = f"leaver{forces}"
        succeed(cli("user", "add", folder, name, "--role", "read-write"))
        done = cli(
            "user", "revoke", folder, name, launcher=Fault("killed", forces).begin().launcher
        )
        present, found = accounts_of(folder), accounts_of(restored(f"restored{forces}"))
        assert found == present, f"the database has {present}, and its restore {found}"
        if done.returncode >= 0:
            return
