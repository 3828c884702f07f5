"""No repair's disk error stops a server."""

from harness import Fault, Server, make_objects, places_of, require, within
from operating import flip, stop_with_pages_stored


def test_the_write_of_a_page_that_reads_again():
    errors = Fault("bad-write", "pages/images")
    server = Server(launcher=errors.launcher)
    make_objects(server.connect(), data=b"the keel")
    stop_with_pages_stored(server)
    damage = server.folder / "pages/images", *places_of(server, b"the keel")
    flip(*damage)
    server.start()
    require(server.cli("lost").returncode != 0, "the damage to be found")
    errors.begin()
    require(not within(5, server.process.poll), "no other write")
    flip(*damage)
    assert not within(15, server.process.poll), server.log()[-200:]
