"""A save that does not fit is refused while the server retries a slow bad sector."""

from pathlib import Path

import strake
from harness import HANG_TIME, MIB, Fault, Server, make_objects, read, require, small_disk, within

MARK = b"the object on the bad sector"


def fails_with(error, function, *arguments):
    try:
        function(*arguments)
    except error:
        return True
    return False


def test_refusal():
    sector = Fault("stuck-sector", "pages/images")
    folder = small_disk("200m") / "db"
    server = Server(folder=folder, memory="1GiB", launcher=sector.launcher)
    db = server.connect(timeout=HANG_TIME)
    [damaged] = make_objects(db, data=MARK)
    make_objects(db, 12, bytes(MIB), "filler")
    require(within(HANG_TIME, lambda: server.status()["store"]["checkpoint"] > 0), "a checkpoint")
    server.stop()
    images = folder / "pages/images"
    place = images.read_bytes().index(MARK)
    with images.open("r+b") as file:
        file.seek(place)
        file.write(bytes(len(MARK)))
    server.start()
    db = server.connect(timeout=HANG_TIME)  # The sector stays stuck for good.
    require(fails_with(strake.Corrupt, read, db, damaged), "the page to be damaged")
    sector.begin()
    require(within(HANG_TIME, Path("stuck-sector.on.1").exists), "the server to try it again")
    assert fails_with(strake.StorageFull, make_objects, db, 90, bytes(MIB), "large")
