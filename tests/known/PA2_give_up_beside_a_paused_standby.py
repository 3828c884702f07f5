"""`lost --give-up` refuses while a member that could put something back does not answer."""

import contextlib

from machines import Cluster

from harness import Server, make_objects, places_of, read, require, succeed
from operating import flip, stop_with_pages_stored


def give_up(*, paused):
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
    with first.frozen() if paused else contextlib.nullcontext():
        print(cluster.cli("lost", "--give-up").stdout)
    cluster.await_whole()
    cluster.switch_over("--to", first.name)
    succeed(cluster.cli("lost", "--put-back"))
    assert read(cluster.connect(), part) == b"a confirmed part", "it was destroyed"


def test_while_it_is_paused():
    give_up(paused=True)


def control():
    give_up(paused=False)
