"""An administrator is told whose revisions and check-outs are in the way."""

import os

import strake
from harness import HANG_TIME, MIB, Server, cli, make_objects, require, within, write


def test_the_problem_of_space():
    server = Server("--revision-limit", "16MiB")
    db = strake.connect(server.account("hoarder", "read-write"))
    [mesh] = make_objects(db, data=os.urandom(40 * MIB))
    db.create_revision("keepsake")
    write(db, mesh, os.urandom(40 * MIB))
    require(
        within(HANG_TIME, lambda: "revision" in server.health()), "revisions to pass their limit"
    )
    problems = str(server.status()["problems"])
    assert all(name in problems for name in ("keepsake", "hoarder")), problems


def test_revoking():
    server, numbers = Server(), {}
    for name in ("leaver", "retiree"):
        db = strake.connect(server.account(name, "read-write"))
        numbers[name] = db.check_out(make_objects(db, file=name), "piping")
        db.create_revision(f"keepsake of {name}")
    for name in numbers:
        if name == "retiree":
            server.stop()
        done = cli("user", "revoke", server.folder, name)
        assert done.returncode == 0, done
        for other, number in numbers.items():
            for mention in (f"keepsake of {other}", f"check-out {number}"):
                assert (mention in done.stderr) == (other == name), done
