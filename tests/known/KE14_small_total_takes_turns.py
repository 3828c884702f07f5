"""Adders to an object of up to 2 KB do not conflict."""

from harness import Server, make_objects, write


def test_on_a_page_that_has_grown():
    server = Server()
    db = server.connect()
    totals = make_objects(db, 30, b"")
    for total in totals:
        write(db, total, bytes(2000))
    adders = [server.connect().begin() for _ in range(2)]
    for tx in adders:
        tx.add(totals[-1], 0, 1)
    for tx in adders:
        tx.commit()
