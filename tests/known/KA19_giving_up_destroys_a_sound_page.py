"""`lost --give-up` destroys no page that is only unreadable for a while."""

from harness import Fault, Server, make_objects, places_of, read, succeed
from operating import stop_with_pages_stored


def test_the_disk_recovers_afterwards():
    errors = Fault("bad-sectors", "pages/images")
    server = Server(launcher=errors.launcher)
    db = server.connect()
    [keel] = make_objects(db, data=b"the keel")
    stop_with_pages_stored(server)
    errors.begin(f"{at} the keel" for at in places_of(server, b"the keel"))
    server.start()
    succeed(server.cli("lost", "--erase"))
    server.cli("lost", "--give-up")
    errors.end()
    server.cli("lost", "--put-back")
    assert read(db, keel) == b"the keel", "it is gone"
