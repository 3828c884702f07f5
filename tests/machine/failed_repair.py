"""No repair's disk error stops a server."""

from pathlib import Path

from harness import HANG_TIME, Fault, Server, make_objects, places_of, require, within
from operating import flip, stop_with_pages_stored


def test_the_write_of_a_page_that_reads_again():
    errors = Fault("unlucky-write", "pages/images")
    server = Server(launcher=errors.launcher)
    make_objects(server.connect(), data=b"the keel")
    stop_with_pages_stored(server)
    damage = server.folder / "pages/images", *places_of(server, b"the keel")
    flip(*damage)
    server.start()
    require(server.cli("lost").returncode != 0, "the damage to be found")
    require(within(HANG_TIME, lambda: not server.status()["store"]["cleaner_lag_bytes"]), "a fold")
    errors.begin(["the keel"])
    require(not within(5, server.process.poll), "no other write")
    flip(*damage)
    require(within(HANG_TIME, Path("unlucky-write.on.struck").exists), "a repair")
    assert not within(15, server.process.poll), server.log()[-200:]
    errors.end()
    assert within(HANG_TIME, lambda: "no page is known to be damaged" in server.log())
