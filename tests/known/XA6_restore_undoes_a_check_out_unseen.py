"""A restarted tool's old draft is refused, even if no archive shows its undone check-out."""

import contextlib

import strake
from harness import Server, cli, make_objects, read, require, succeed, write
from operating import serve_instead


def test_after_a_restore_of_a_backup_alone():
    server = Server()
    ana = server.connect()
    [part] = make_objects(ana)
    succeed(server.cli("backup", "backup"))
    ana.check_out(part)
    draft = read(ana, part) + b" painted"
    ana.close()
    require(cli("restore", "backup", "restored").returncode in (0, 23), "the restore to end")
    serve_instead(server, "restored")
    ben = strake.connect(
        succeed(cli("user", "add", server.folder, "ben", "--address", server.address))
    )
    write(ben, part, b"Ben")
    with contextlib.suppress(strake.ClaimLost):
        write(server.connect(), part, draft)
    assert read(ben, part) == b"Ben", "it overwrote Ben's work"
