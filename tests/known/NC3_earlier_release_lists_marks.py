"""Release 0.3.0 refuses a database with a forgotten check-out, or does not list that."""

import os
from pathlib import Path

import server as programs
from harness import Server, make_objects, skip_without, succeed
from operating import starts_on


def test_as_check_outs():
    skip_without("STRAKE_030" in os.environ, "release 0.3.0, with its prefix in STRAKE_030")
    server = Server()
    with server.connect() as db:
        db.forget_check_out(db.check_out(make_objects(db)))
    server.stop()
    programs.BIN = Path(os.environ["STRAKE_030"], "bin")
    if starts_on(server, server.folder):
        assert not (listed := succeed(server.cli("check-out", "list"))), listed
