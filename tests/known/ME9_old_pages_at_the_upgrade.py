"""Old `pages` are not served at the first start after an upgrade from 0.3.0 either."""

from harness import Server, make_objects
from operating import starts_on, stop_with_pages_stored


def test_of_a_single_server():
    server = Server()
    parts = make_objects(server.connect(), 100, bytes(3000))
    stop_with_pages_stored(server)
    snapshot = (images := server.folder / "pages/images").read_bytes()
    server.start()
    server.connect().update(lambda tx: [tx.write(part, b"1" * 3000) for part in parts])
    stop_with_pages_stored(server)
    with images.open("r+b") as file:
        file.write(snapshot.ljust(images.stat().st_size, b"\0"))
    for mark in server.folder.glob("*/pair*"):  # 0.3.0 had none.
        mark.unlink()
    if starts_on(server, server.folder):
        server.connect().view(lambda view: view.read_many(parts))
