"""A restore has the accounts that the database had, or some command has warned that it may not."""

import shutil
from pathlib import Path

from harness import (
    SOURCE,
    Server,
    attempt,
    cli,
    make_objects,
    mount,
    prepare_machine,
    real_disk,
    succeed,
)


def backed_up_with_a_leaver(**options):
    """A server that has since been stopped."""
    server = Server("--archive", Path("archive").resolve(), **options)
    server.account("leaver", "read-write")
    make_objects(server.connect())
    succeed(server.cli("backup", "backup"))
    server.stop()
    return server


def expect_restored(accounts, *earlier_commands):
    restore = cli("restore", "backup", "restored", "--archive", "archive")
    if any(done.returncode != 0 or done.stderr for done in (*earlier_commands, restore)):
        return
    found = [line.split()[0] for line in succeed(cli("user", "list", "restored")).splitlines()]
    assert sorted(found) == accounts, f"nothing warned, and the restored accounts are {found}"


def test_copy_of_the_archive_lacks_accounts():
    server = backed_up_with_a_leaver()
    succeed(cli("user", "revoke", server.folder, "leaver"))
    [accounts] = Path("archive").glob("*/accounts")
    accounts.unlink()
    expect_restored(["admin"], cli("verify", "archive"))


def test_first_run_after_an_upgrade_has_no_archive():
    succeed(attempt("tar", "-xf", SOURCE / "tests/compatibility/format-1-archive.tar.xz"))
    server = Server()
    server.stop()
    server.folder = Path("database")
    succeed(cli("adopt", server.folder, "--current"))
    server.start()
    server.stop()
    added = cli("user", "add", server.folder, "joiner", "--role", "read-write")
    succeed(added)
    expect_restored(["admin", "joiner"], added)


def test_snapshot_on_another_machine():
    disk = real_disk("mkfs.ext4", "-q")
    server = backed_up_with_a_leaver(folder=disk / "db")
    succeed(cli("user", "revoke", server.folder, "leaver"))
    prepare_machine("umount", disk)
    shutil.copy("image", "snapshot")
    mount("disk", "-o", "loop", "snapshot")  # As on a machine that sees only this and the archive.
    added = cli("user", "add", server.folder, "stranger", "--role", "read-write")
    succeed(added)
    expect_restored(["admin"], added)
