"""A backup does not leave pages that are set aside out in silence, since they may be sound."""

from harness import Fault, Server, make_objects, places_of, require, succeed
from operating import stop_with_pages_stored


def test_the_disk_has_recovered():
    errors = Fault("bad-sectors", "pages/images")
    server = Server(launcher=errors.launcher)
    make_objects(server.connect(), data=b"the keel")
    stop_with_pages_stored(server)
    errors.begin(f"{at} the keel" for at in places_of(server, b"the keel"))
    server.start()
    succeed(server.cli("lost", "--erase"))
    errors.end()
    require("Set aside" in succeed(server.cli("lost")), "a page to be set aside")
    done = server.cli("backup", "backup")
    assert done.returncode or "aside" in done.stdout + done.stderr, f"it says only: {done.stdout}"
