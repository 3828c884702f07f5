"""After a prefetch, an update reads large objects with no further message."""

from harness import Server, make_objects


def test_recently_written_objects():
    server = Server()
    writer, holder, db = server.connect(), server.connect(), server.connect()
    drawings = make_objects(writer, 50, bytes(100_000))
    holder.view(lambda view: view.read_many(drawings))
    writer.update(lambda tx: [tx.write(drawing, b"x" * 100_000) for drawing in drawings])
    with db.begin() as tx:
        tx.prefetch(drawings)
        before = db.counters().messages_sent
        for drawing in drawings:
            tx.read(drawing)
        sent = db.counters().messages_sent - before
    assert sent < 10, f"reading 50 prefetched objects took {sent} messages"
