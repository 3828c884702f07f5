"""A restore names what it leaves out of a later history, even one that replaced everything."""

import subprocess
from pathlib import Path

from harness import BIN, HANG_TIME, Server, cli, require, succeed, within


def test_replaced_before_the_first_start():
    server = Server("--archive", Path("archive").resolve())
    succeed(server.cli("backup", "backup"))
    server.stop()
    server.folder = Path("first")
    succeed(cli("restore", "backup", server.folder, "--archive", "archive"))
    server.account("chief", "administrator")
    succeed(cli("user", "revoke", server.folder, "admin"))
    succeed(cli("rekey", server.folder))
    with Path("log").open("w") as log:
        serve = [
            BIN / "strake",
            "serve",
            "first",
            "--listen",
            "127.0.0.1:0",
            "--archive",
            "archive",
        ]
        process = subprocess.Popen([*serve, "--memory", "256MiB"], stderr=log)
    archived = within(HANG_TIME, lambda: len(list(Path("archive").glob("*/accounts"))) == 2)
    require(archived, "the new history's accounts to be archived")
    process.terminate()
    process.wait()

    done = cli("restore", "backup", "second", "--archive", "archive")
    succeed(done)
    assert "admin was revoked" in done.stderr, f"admin is back, and it said {done.stderr!r}"
