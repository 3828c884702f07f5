"""What only one member can put back is not destroyed without a word."""

from machines import Cluster

from harness import Server, make_objects, places_of, read, require, succeed
from operating import flip, stop_with_pages_stored

PART = b"a confirmed part"


def readable_only_on_a_standby():
    cluster = Cluster()
    first, joiner = cluster.machines[:2]
    server = Server(folder=first.folder)
    with server.connect() as db:
        [part] = make_objects(db, data=PART)
    stop_with_pages_stored(server)
    images, places = first.folder / "pages/images", places_of(server, PART)
    flip(images, *places)
    server.start()
    require("set aside" in succeed(server.cli("lost", "--erase")), "a page that is set aside")
    server.stop()
    cluster.grow(cluster.begin())
    flip(images, *places)
    cluster.switch_over("--to", joiner.name)
    cluster.await_whole()
    require("which can be read" in succeed(cluster.cli("lost")), "the page to read again")
    return cluster, first, part


def test_given_up_during_its_reboot():
    cluster, standby, part = readable_only_on_a_standby()
    standby.stop()
    cluster.cli("lost", "--give-up")
    standby.start()
    cluster.await_whole()
    cluster.cli("lost", "--put-back")
    assert read(cluster.connect(), part) == PART, "it was destroyed"


def test_dissolved_onto_another():
    cluster, standby, part = readable_only_on_a_standby()
    survivor = cluster.dissolve()
    if "aside" in cluster.said:
        return
    standby.empty()
    survivor.flags = ["--listen", survivor.address]
    survivor.start()
    cluster.cli("lost", "--put-back")
    assert read(cluster.connect(), part) == PART, "it went with the other folders"
