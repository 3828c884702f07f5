"""A file can be brought back by an account whose check-out of it was forgotten before its drop."""

import strake
from harness import Server, cli, make_objects, read, succeed


def test_after_a_forget():
    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    issued = db.create_revision("issued")
    file = db.view(lambda view: view.file("parts"))
    db.forget_check_out(db.check_out(files=file))
    ben = strake.connect(
        succeed(cli("user", "add", server.folder, "ben", "--address", server.address))
    )
    ben.update(lambda tx: tx.drop_file("parts"))
    server.connect().update(lambda tx: tx.revert("parts", issued))
    assert read(db, part) == b"0"
