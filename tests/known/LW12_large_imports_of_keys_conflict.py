"""Updates that add different keys do not conflict, even if they add very many singly."""

from harness import Server, make_objects


def test_two_at_once():
    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    index = db.update(lambda tx: tx.create_index("numbers"))
    imports = {prefix: server.connect().begin() for prefix in ("pump", "valve")}
    for prefix, tx in imports.items():
        for n in range(110_000):
            tx.bind(index, f"{prefix}-{n:06}", part)
    for tx in imports.values():
        tx.commit()
