"""A restore has the accounts that the database had at that point."""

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
