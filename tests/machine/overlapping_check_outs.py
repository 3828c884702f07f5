"""OF2: a save under another tool's check-out of a file costs later saves of other files nothing."""

import strake
from harness import Server, make_objects
from relay import Relay


def test_a_save_of_200_files():
    server = Server()
    db, url = server.connect(), server.account("ana", "read-write")
    others = db.update(lambda tx: [tx.create(tx.create_file(str(i)), b"0") for i in range(200)])
    [part] = make_objects(db)
    file = db.view(lambda view: view.file("parts"))
    ana, tool = strake.connect(Relay(server, url, delay=0.025).url), strake.connect(url)
    ana.check_out(files=[file])
    theirs = tool.check_out(files=[file])
    with ana.begin() as tx:
        tx.require_check_out(theirs)
        tx.write(part, b"1")
    with ana.begin() as tx:
        tx.prefetch(others)
        for other in others:
            tx.write(other, b"1")
        before = ana.counters().round_trips
    trips = ana.counters().round_trips - before
    assert trips < 10, f"its commit took {trips} round trips"
