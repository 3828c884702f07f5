"""When the folder from before a restore is served again, transactions get HistoryDiscarded."""

import unittest

import strake
from harness import Server, cli, make_objects, succeed, write
from operating import serve_instead


def test_an_open_transaction():
    server = Server()
    db = server.connect(timeout=10)
    [part] = make_objects(db)
    succeed(server.cli("backup", "backup"))
    succeed(cli("restore", "backup", "restored"))
    earlier = server.folder
    serve_instead(server, "restored")
    write(db, part, b"in the new history")
    tx = db.begin()
    tx.write(part, b"unsaved")
    serve_instead(server, earlier)
    unittest.TestCase().assertRaises(strake.HistoryDiscarded, tx.commit)
