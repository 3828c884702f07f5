"""A new account does not own the check-outs of a revoked one that had its name."""

import contextlib

import strake
from harness import Server, cli, make_objects, succeed


def test_of_a_limited_namesake():
    def add(role):
        adding = ("user", "add", server.folder, "ben", "--address", server.address)
        return strake.connect(succeed(cli(*adding, "--role", role)))

    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    number = add("read-write").check_out(part)
    succeed(cli("user", "revoke", server.folder, "ben"))
    with contextlib.suppress(strake.Error):
        add("limited").check_in(number)
    assert db.check_outs(), "an account with no rights has checked it in"
