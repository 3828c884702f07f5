"""A new account owns the check-outs of a revoked namesake only as far as its own rights go."""

from pathlib import Path

import strake
from harness import Server, cli, make_objects, succeed


def test_of_a_limited_namesake():
    def add(role):
        adding = ("user", "add", server.folder, "ben", "--address", server.address)
        return succeed(cli(*adding, "--role", role))

    def expect_no_hold(ben):
        assert ben.check_outs() == []
        try:
            ben.check_in(number)
        except strake.NotFound:
            return
        raise AssertionError("an account with no rights has checked it in")

    server = Server()
    [part] = make_objects(server.connect())
    number = strake.connect(add("read-write")).check_out(part)
    succeed(cli("user", "revoke", server.folder, "ben"))
    url = add("limited")
    expect_no_hold(strake.connect(url))
    succeed(server.cli("backup", "backup"))
    server.stop()
    succeed(cli("restore", "backup", "restored"))
    server.folder = Path("restored").resolve()
    server.start()
    ben = strake.connect(url)
    expect_no_hold(ben)

    succeed(server.cli("grant", "ben", "write", "parts"))
    ben.check_in(number)
    own = ben.check_out(part)
    succeed(server.cli("ungrant", "ben", "write", "parts"))
    strake.connect(url).check_in(own)
    assert server.connect().check_outs() == []


def test_but_it_may_end_a_broken_one_that_stops_its_saves():
    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    other = db.update(lambda tx: tx.create(tx.create_file("other"), b""))
    number = strake.connect(server.account("ben", "read-write")).check_out([part, other])
    db.break_check_out(number)
    succeed(cli("user", "revoke", server.folder, "ben"))
    url = server.account("ben", "limited")
    succeed(server.cli("grant", "ben", "write", "parts"))
    ben = strake.connect(url)
    ben.check_in(number)
    ben.update(lambda tx: tx.write(part, b"saved"))
