"""A dump has the keys of an index that has lost only its name."""

from harness import Server, make_objects, replace_stored
from operating import stop_with_pages_stored


def test_with_the_names_damaged():
    server = Server()
    with server.connect() as db:
        [part] = make_objects(db)
        db.update(lambda tx: tx.bind(tx.create_index("all bolts"), "bolt 7", part))
    stop_with_pages_stored(server)
    replace_stored(server, b"all bolts", b"ALL BOLTS")
    server.start()
    done = server.cli("dump")
    assert "bolt 7" in done.stdout, done.stderr
