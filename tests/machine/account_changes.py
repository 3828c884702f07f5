"""`strake user`, `rekey` and the import of accounts.json, on machines that are full or fail."""

import itertools
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

from harness import (
    BIN,
    HANG_TIME,
    SOURCE,
    Fault,
    Server,
    cli,
    cut_power,
    expect_good_end,
    fill,
    prepare_machine,
    real_disk,
    skip_without,
    small_disk,
    succeed,
    within,
)

DENIED, NOT_FOUND, FULL = 5, 3, 11
INHERITED = ["admin", "mover", "reader", "veteran"]


def names(folder):
    return [line.split()[0] for line in succeed(cli("user", "list", folder)).splitlines()]


def start(*arguments):
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    return subprocess.Popen([BIN / "strake", *arguments], text=True, **pipes)


def status_code(url):
    return cli("status", "--url", url).returncode


def present_url(server, account="admin"):
    return succeed(cli("url", server.folder, "--account", account, "--address", server.address))


def put_format_3_at(folder):
    shutil.rmtree(folder)
    packed = SOURCE / "tests/compatibility/format-3-accounts.tar.xz"
    folder.mkdir()
    prepare_machine("tar", "-xf", packed, "-C", folder, "--strip-components=1", "database")
    succeed(cli("adopt", folder, "--current"))


def runs_cut_short(disk, prepare, command, power_cuts=(True,)):
    """Kills the command before each of its forces in turn. Yields whether it had finished."""
    for step, cut in ((step, cut) for step in itertools.count() for cut in power_cuts):
        prepare()
        prepare_machine("sync", "--file-system", disk)
        fault = Fault("killed", step).begin()
        done = cli(*command, launcher=fault.launcher)
        if cut:
            cut_power(disk)
        yield done.returncode == 0
        if done.returncode != -signal.SIGKILL and cut:
            assert done.returncode == 0, done.stderr
            assert step > 10
            return


def test_rekey_is_whole_or_absent_after_a_cut_at_any_step():
    disk = real_disk("mkfs.ext4", "-q")
    server = Server(folder=disk / "db")
    old = present_url(server)
    seen = set()
    for finished in runs_cut_short(disk, server.stop, ("rekey", server.folder), (False, True)):
        new = present_url(server)  # Before anything has put the folder in order.
        assert new != old or not finished
        seen.add((finished, new != old))
        server.start()
        assert status_code(new) == 0
        assert new == old or status_code(old) == DENIED
        assert not (server.folder / "keys.json.new").exists()
        old = new
    assert seen == {(False, False), (False, True), (True, True)}


def test_rekey_that_took_effect_succeeds_though_its_last_rename_fails():
    server = Server()
    server.stop()
    done = cli("rekey", server.folder, launcher=Fault("bad-rename", "keys.json").begin().launcher)
    assert done.returncode == 0, done.stderr
    assert "keys.json.new" in done.stderr
    server.start()
    assert status_code(present_url(server)) == 0
    assert status_code(server.url) == DENIED


def test_an_upgrade_loses_no_account_after_a_cut_at_any_step():
    disk = real_disk("mkfs.ext4", "-q")
    folder = disk / "db"
    folder.mkdir()
    without = [name for name in INHERITED if name != "reader"]
    command = ("user", "revoke", folder, "reader")
    for finished in runs_cut_short(disk, lambda: put_format_3_at(folder), command):
        found = names(folder)
        assert found == without or (found == INHERITED and not finished)
        assert cli(*command).returncode == (NOT_FOUND if found == without else 0)
        assert names(folder) == without
        assert not list(folder.glob("accounts*"))
        succeed(cli("verify", folder))


def test_revoking_on_a_full_disk():
    disk = small_disk("200m")
    server = Server(folder=disk / "db")
    urls = [server.account(f"user{i}", "read-write") for i in range(3)]
    fill(disk)
    for i in itertools.count():
        if server.cli("put", f"part{i}", input="x" * (1 << 20)).returncode == FULL:
            break
    fill(disk)
    succeed(cli("user", "revoke", server.folder, "user0"))
    assert [status_code(url) for url in urls] == [DENIED, 0, 0]
    server.kill()
    fill(disk)
    succeed(cli("user", "revoke", server.folder, "user1"))
    fill(disk)  # That command may have given back a free slab.
    assert cli("rekey", server.folder).returncode != 0
    server.start()
    assert [status_code(url) for url in urls] == [DENIED, DENIED, 0]


def test_upgrading_and_revoking_on_a_full_disk():
    disk = small_disk("200m")
    server = Server(folder=disk / "db")
    server.stop()
    put_format_3_at(server.folder)
    fill(disk)
    server.start()
    url = present_url(server, "reader")
    assert status_code(url) == 0
    fill(disk)
    succeed(cli("user", "revoke", server.folder, "reader"))
    server.kill()
    server.start()
    assert status_code(url) == DENIED
    assert names(server.folder) == ["admin", "mover", "veteran"]


def test_accounts_that_the_log_has_no_room_for_are_imported_once_it_has():
    disk = small_disk("400m")
    server = Server(folder=disk / "db")
    server.stop()
    put_format_3_at(server.folder)
    file = server.folder / "accounts.json"
    accounts = json.loads(file.read_text())["accounts"]
    accounts["reader"]["verifiers"] = ["0" * (20 << 20)]  # More than the log's files hold.
    file.write_text(json.dumps({"format": 1, "accounts": accounts}))
    url = present_url(server, "reader")
    fill(disk)
    server.start()
    assert status_code(url) == 0
    assert cli("user", "revoke", server.folder, "reader").returncode == FULL
    assert status_code(url) == 0
    assert file.exists()

    (disk / "filler").unlink()
    assert within(HANG_TIME, lambda: not file.exists())
    server.kill()
    server.start()
    assert status_code(url) == 0
    assert names(server.folder) == INHERITED


def test_a_server_that_is_killed_with_a_change_on_its_way():
    # One holds the record up before its write, and the other once it is in the log.
    for number, held in enumerate(("/log/", "/state")):
        fault = Fault("pause", held)
        server = Server(launcher=fault.launcher)
        url = server.account("leaver", "read-write")
        fault.begin()
        revoking = start("user", "revoke", server.folder, "leaver")
        waits = ("status", "--url", url, "--timeout", "0.2")
        assert within(HANG_TIME, lambda waits=waits: "being revoked" in cli(*waits).stderr)
        adding = start("user", "add", server.folder, f"joiner{number}")
        assert revoking.poll() is None
        server.kill()
        fault.end()
        expect_good_end(revoking)
        expect_good_end(adding)
        server.start()
        assert status_code(url) == DENIED
        assert names(server.folder) == ["admin", f"joiner{number}"]


def test_root_leaves_no_file_of_its_own_in_mount_points():
    skip_without(os.geteuid() == 0, "root")
    folder, service = Path("db"), 12345
    succeed(cli("init", folder))
    for file in folder.glob("**/*"):
        if file.is_file():
            prepare_machine("chown", service, file)
    before = set(folder.glob("**/*"))
    succeed(cli("user", "add", folder, "ann"))
    succeed(cli("rekey", folder))
    files = [file for file in folder.glob("**/*") if file.is_file()]
    assert folder / "state/spare" in set(files) - before
    assert [file for file in files if file.stat().st_uid != service] == []
