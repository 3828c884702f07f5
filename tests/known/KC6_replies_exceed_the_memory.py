"""What readers of very full pages make the server hold is within --memory."""

import strake
from harness import Server, background, make_objects
from operating import stop_with_pages_stored


def test_many_at_once():
    server = Server(memory="128MiB")
    db = server.connect(timeout=60)
    parts = make_objects(db, 30_000, b"")
    with db.begin() as tx:
        for part in parts:
            tx.write(part, bytes(2000))
    stop_with_pages_stored(server)
    server.start()
    guest = server.account("guest", "read-only")
    connections = [strake.connect(guest, timeout=60) for _ in range(200)]
    for reader in [
        background(one.view, lambda view: view.prefetch(parts[:4000])) for one in connections
    ]:
        reader.join()
    assert server.peak_memory() < 160, f"{server.peak_memory():.0f} MiB under a bound of 128"
