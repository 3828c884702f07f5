"""An administrator is told whose revisions and check-outs are in the way."""

import os

import strake
from harness import MIB, Server, cli, make_objects, require, within, write


def test_the_problem_of_space():
    server = Server("--revision-limit", "16MiB")
    db = strake.connect(server.account("hoarder", "read-write"))
    [mesh] = make_objects(db, data=os.urandom(40 * MIB))
    db.create_revision("keepsake")
    write(db, mesh, os.urandom(40 * MIB))
    require(within(30, lambda: "revision" in server.health()), "revisions to pass their limit")
    assert all(name in server.health() for name in ("keepsake", "hoarder")), server.health()


def test_revoking():
    server = Server()
    db = strake.connect(server.account("leaver", "read-write"))
    db.check_out(make_objects(db), "piping")
    db.create_revision("keepsake")
    done = cli("user", "revoke", server.folder, "leaver")
    said = done.stdout + done.stderr
    assert "keepsake" in said and "check-out" in said, f"it says only {said!r}"
