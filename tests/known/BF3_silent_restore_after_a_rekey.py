"""A restore names what it leaves out of a later history, even one that replaced everything."""

from pathlib import Path

from harness import Server, cli, make_objects, succeed


def test_second_restore():
    server = Server("--archive", Path("archive").resolve())
    succeed(server.cli("backup", "backup"))
    server.stop()
    server.folder = Path("first")
    succeed(cli("restore", "backup", server.folder, "--archive", "archive"))
    server.start()
    make_objects(server.connect())
    server.stop()
    server.account("chief", "administrator")
    succeed(cli("user", "revoke", server.folder, "admin"))
    succeed(cli("rekey", server.folder))

    done = cli("restore", "backup", "second", "--archive", "archive")
    succeed(done)
    assert "admin was revoked" in done.stderr, f"admin is back, and it said {done.stderr!r}"
