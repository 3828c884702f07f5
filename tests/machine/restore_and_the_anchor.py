"""A restore exits with 23 if this machine has served more than it brings back, and only then."""

from harness import HANG_TIME, Fault, Server, anchored_commit, another_machine, cli, succeed, within
from operating import NOT_REQUIRED, archived, put, restore

INCOMPLETE = 23


def backed_up():
    server = Server()
    server.account("leaver", "read-write")
    put(server, "old")
    succeed(server.cli("backup", "backup"))
    return server


def expect_no_word(*arguments):
    done = cli("restore", "backup", *arguments)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout


def test_that_lacks_nothing():
    (server := backed_up()).stop()
    server.start()
    assert "This restore is real" in expect_no_word("restored").splitlines()[-1]


def test_that_lacks_a_commit():
    server = backed_up()
    backup = server.status()["commit"]
    put(server, "confirmed")
    assert within(HANG_TIME, lambda: anchored_commit(server.address) > backup)
    server.kill()
    done = cli("restore", "backup", "restored")
    assert done.returncode == INCOMPLETE
    assert f"commits up to {anchored_commit(server.address)}" in done.stderr
    expect_no_word("earlier", "--until", backup)
    expect_no_word("trial", "--trial")
    another_machine()
    expect_no_word("elsewhere")


def test_from_an_archive_whose_disk_hung():
    fault = Fault("freeze", "/archive/")
    server = archived(NOT_REQUIRED, launcher=fault.launcher)
    before = server.status()["commit"]
    fault.begin()
    put(server, "confirmed")
    assert within(HANG_TIME, lambda: anchored_commit(server.address) > before)
    server.kill()
    done = restore("restored")
    assert (done.returncode, "this machine has served" in done.stderr) == (INCOMPLETE, True)


def expect_leaver_is_named():
    done = cli("restore", "backup", "restored")
    assert (done.returncode, "a revoked one may be back" in done.stderr) == (INCOMPLETE, True)


def test_that_brings_a_revoked_account_back():
    server = backed_up()
    succeed(cli("user", "revoke", server.folder, "leaver"))
    server.stop()
    expect_leaver_is_named()


def test_that_brings_back_one_revoked_while_stopped():
    (server := backed_up()).stop()
    succeed(cli("user", "revoke", server.folder, "leaver"))
    expect_leaver_is_named()
