"""A restore does not cost clients their claims of unchanged objects."""

from harness import Server, cli, make_objects, read, succeed, write
from operating import serve_instead


def test_claim_of_an_unchanged_large_object():
    server = Server()
    db = server.connect()
    [mesh] = make_objects(db, data=bytes(3000))
    with db.claim(mesh):
        read(db, mesh)
        succeed(server.cli("backup", "backup"))
        succeed(cli("restore", "backup", "restored"))
        serve_instead(server, "restored")
        write(db, mesh, b"edited")
