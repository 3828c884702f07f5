"""A dump says that it lacks what is set aside and can be read again, as a backup does."""

from harness import Fault, Server, make_objects, places_of, require, succeed
from operating import stop_with_pages_stored


def test_once_the_sector_reads_again():
    sector = Fault("bad-sectors", "pages/images")
    server = Server(launcher=sector.launcher)
    make_objects(server.connect(), data=b"the mark".center(2000))
    stop_with_pages_stored(server)
    sector.begin(f"{at} the mark" for at in places_of(server, b"the mark"))
    server.start()
    succeed(server.cli("lost", "--erase"))
    sector.end()
    require("can be read again" in server.cli("backup", "backup").stderr, "a backup to say so")
    done = server.cli("dump")
    assert done.returncode == 23 and "aside" in done.stderr, "the dump passes for whole"
    print(done.returncode, done.stderr)
