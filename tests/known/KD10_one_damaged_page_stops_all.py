"""One damaged page does not stop every save."""

from harness import Server, make_objects, replace_stored
from operating import stop_with_pages_stored


def test_saves():
    server = Server()
    with server.connect() as db:
        db.check_out(make_objects(db), "new piping")
    stop_with_pages_stored(server)
    replace_stored(server, b"new piping", b"NEW PIPING")
    server.start()
    make_objects(server.connect(), file="too new to be checked out")
