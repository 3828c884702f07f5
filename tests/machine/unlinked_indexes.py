"""`lost --put-back` returns each key to its own index, or fails."""

import struct

from harness import Server, cli, make_objects, places_of, require, succeed
from operating import flip, serve_instead, stop_with_pages_stored

ROOT_OF_ONE_LEAF = bytes([1, 1, 1, 0, 1, 0])
NAMES = "frames", "plates"


def test_two_indexes_of_a_restored_database():
    server = Server()
    succeed(server.cli("backup", "backup"))
    succeed(cli("restore", "backup", "restored"))
    serve_instead(server, "restored")
    with server.connect() as db:
        [keel] = make_objects(db)
        indexes = db.update(lambda tx: [tx.create_index(name) for name in NAMES])
        db.update(lambda tx: [tx.bind(index, "keel", keel) for index in indexes])
    stop_with_pages_stored(server)
    id_as_a_key = struct.pack("<HQ", 8, indexes[0])
    links = places_of(server, ROOT_OF_ONE_LEAF) + places_of(server, id_as_a_key)
    flip(server.folder / "pages/images", *links)
    server.start()
    require("lost index" in succeed(server.cli("lost", "--erase")), "both to lose their links")
    flip(server.folder / "pages/images", *links)
    if server.cli("lost", "--put-back").returncode == 0:
        with server.connect().view() as view:
            found = [view.lookup(view.index(name), "keel") for name in NAMES]
        assert found == [keel, keel], f"it succeeded, but the indexes have {found}"
