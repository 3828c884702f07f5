"""`lost --give-up` refuses while any member could put something back."""

from machines import Cluster

from harness import Server, make_objects, places_of, read, require, succeed
from operating import flip, stop_with_pages_stored


def test_after_a_switchover():
    cluster = Cluster()
    first, joiner = cluster.machines[:2]
    server = Server(folder=first.folder)
    with server.connect() as db:
        [part] = make_objects(db, data=b"a confirmed part")
    stop_with_pages_stored(server)
    images, places = first.folder / "pages/images", places_of(server, b"a confirmed part")
    flip(images, *places)
    server.start()
    require("set aside" in succeed(server.cli("lost", "--erase")), "a page that is set aside")
    server.stop()
    cluster.grow(cluster.begin())
    flip(images, *places)
    require("which can be read" in succeed(cluster.cli("lost")), "the page to read again")
    cluster.switch_over("--to", joiner.name)
    cluster.await_whole()
    cluster.cli("lost", "--give-up")
    cluster.switch_over("--to", first.name)
    succeed(cluster.cli("lost", "--put-back"))
    assert read(cluster.connect(), part) == b"a confirmed part", "it was destroyed"
