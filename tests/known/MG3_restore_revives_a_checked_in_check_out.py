"""A check-out that was checked in before a backup refuses no save after its restore."""

from harness import Server, cli, make_objects, succeed
from operating import serve_instead


def test_checked_in_by_another_tool(same=False):
    def edit(tx):
        tx.write(part, tx.read(part) + b"+")

    server = Server()
    db = server.connect()
    tool = db if same else server.connect()
    [part] = make_objects(db)
    tool.check_in(db.check_out(part))
    db.update(edit)
    succeed(server.cli("backup", "backup"))
    succeed(cli("restore", "backup", "restored"))
    serve_instead(server, "restored")
    db.update(edit)
