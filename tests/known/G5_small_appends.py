"""An append by `patch` is charged for about what it appends."""

from harness import Server, make_objects, memory_of


def test_log():
    server = Server()
    db = server.connect()
    [journal] = make_objects(db, data=bytes(100_000))
    before = server.status()["store"]["log_bytes"]
    for _ in range(100):
        db.update(lambda tx: tx.patch(journal, tx.size(journal), b"x" * 100))
    each = (server.status()["store"]["log_bytes"] - before) // 100
    assert each <= 3 * 4096, f"each append of 100 bytes logged {each}"


def test_memory_with_savepoints():
    db = Server().connect()
    [journal] = make_objects(db, data=bytes(100_000))
    before = memory_of()
    with db.begin() as tx:
        for _ in range(5000):
            tx.savepoint()
            tx.patch(journal, tx.size(journal), b"x" * 100)
        grown = memory_of() - before
    assert grown < 40, f"500 KB of appends hold {grown:.0f} MiB"
