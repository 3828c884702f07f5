"""The scrub reads every page within a lap, whenever the server is down."""

from harness import Fault, Server, make_objects, places_of, within
from operating import flip, stop_with_pages_stored


def test_a_page_fell_due_while_it_was_down():
    server = Server()
    make_objects(server.connect(), data=b"the keel")
    stop_with_pages_stored(server)
    flip(server.folder / "pages/images", *places_of(server, b"the keel"))
    server.launcher = Fault("wrong-date", 14).begin().launcher
    server.start()
    assert within(20, lambda: server.status()["problems"]), "it is overdue, and has not been read"
