"""Commands and examples fail as their documents say."""

import os
import subprocess
import sys
from pathlib import Path

from harness import BIN, SOURCE, Server, attempt, cli, make_objects, require, succeed


def test_init_after_a_failed_one():
    failed = cli("init", "db", launcher=("prlimit", "--fsize=65536"))
    require(failed.returncode != 0, "init to fail for lack of room")
    again = cli("init", "db")
    assert again.returncode == 0, again.stderr


def test_verify_without_accounts_or_keys():
    codes = {}
    for name in "accounts", "keys":
        cli("init", name)
        Path(name, f"{name}.json").unlink()
        codes[name] = cli("verify", name).returncode
    assert set(codes.values()) == {12}, f"the exit codes are {codes}"


def test_check_of_a_foreign_file_is_no_clash():
    server = Server()
    make_objects(server.connect(), data=b"steel, 12 mm", file="block 12")
    check = [sys.executable, SOURCE / "examples/weight_and_clash.py", "block", "--workers", 1]
    done = attempt(*check, env={**os.environ, "STRAKE_URL": server.url})
    assert done.returncode != 1, f"it exits as if parts clash: {done.stderr[-80:]}"


def test_undo_after_a_number_is_reused():
    environment = {**os.environ, "STRAKE_URL": Server().url}
    editor = [BIN / "assembly-editor", "block"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    ana = subprocess.Popen(editor, env=environment, text=True, **pipes)

    def command(line):
        print(line, file=ana.stdin, flush=True)
        return next(said.strip() for said in ana.stdout if said.startswith(("ok", "no:")))

    add = "add PMP-1 1 0 0 0 1 1 1"
    require([command(add), command("erase PMP-1")] == ["ok", "ok"], "the editor to work")
    succeed(attempt(*editor, env=environment, input=f"{add}\n"))
    answers = [command("undo") for _ in range(3)]
    assert "nothing to undo" in answers[-1], f"undo is stuck at {answers[-1]!r}"
