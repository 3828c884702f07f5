"""No command destroys the last sound copy of a page that is set aside."""

import contextlib
import os

from machines import Cluster

from harness import (
    MIB,
    UNAVAILABLE,
    Server,
    cli,
    make_objects,
    mount,
    places_of,
    read,
    require,
    succeed,
    write,
)
from operating import flip, stop_with_pages_stored

PART = b"a confirmed part"


def with_a_page_set_aside(others_disks=None):
    """Gives the cluster, the part, and what heals the first member's image of its page."""
    cluster = Cluster()
    first = cluster.machines[0]
    for machine in cluster.others(first) if others_disks else []:
        machine.folder = (
            mount(machine.name, "-t", "tmpfs", "-o", f"size={others_disks}", "small") / "db"
        )
    server = Server(folder=first.folder)
    with server.connect() as db:
        [part] = make_objects(db, data=PART)
    stop_with_pages_stored(server)
    images, places = first.folder / "pages/images", places_of(server, PART)
    flip(images, *places)
    server.start()
    require("set aside" in succeed(server.cli("lost", "--erase")), "a page that is set aside")
    server.stop()
    return cluster.grow(cluster.begin()), part, lambda: flip(images, *places)


def readable_only_on_a_standby(others_disks=None):
    """Nothing has read the page since it healed, so no other member has been given it."""
    cluster, part, heal = with_a_page_set_aside(others_disks)
    first, joiner = cluster.machines[:2]
    heal()
    cluster.switch_over("--to", joiner.name)
    cluster.await_whole()
    return cluster, first, part


def expect_it_back(cluster, part):
    succeed(cluster.cli("lost", "--put-back"))
    assert read(cluster.connect(), part) == PART, "it was destroyed"


def expect_it_on_one_server(cluster, survivor, part):
    for machine in cluster.others(survivor):
        machine.empty()
    survivor.flags = ["--listen", survivor.address]
    survivor.start()
    expect_it_back(cluster, part)


def test_after_a_switchover():
    cluster, _, part = readable_only_on_a_standby()
    assert "which can be read" in succeed(cluster.cli("lost"))
    expect_it_back(cluster, part)


@contextlib.contextmanager
def stopped(machine):
    machine.stop()
    yield
    machine.start()


def expect_it_to_outlast(absence):
    cluster, standby, part = readable_only_on_a_standby()
    with absence(standby):
        cluster.await_problem(standby.name)
        assert cluster.cli("lost", "--give-up").returncode != 0
        assert cluster.cli("lost", "--put-back").returncode != 0
        refusal = cli("cluster", "dissolve", cluster.primary().folder)
        assert refusal.returncode == UNAVAILABLE, refusal.stderr
        assert "set aside cannot be read here" in refusal.stderr
    cluster.await_whole()
    expect_it_back(cluster, part)


def test_while_that_standby_is_paused():
    expect_it_to_outlast(lambda standby: standby.frozen())


def test_a_lapsed_lease_is_no_reason_for_a_switchover():
    cluster, absent, _ = readable_only_on_a_standby()
    primary = cluster.primary()
    [last] = (one for one in cluster.others(primary) if one is not absent)
    absent.stop()
    cluster.await_status(lambda status: len(status["in_sync"]) == 2)
    with last.frozen():
        cluster.await_status(lambda status: not status["primary"])
        refusal = cli("cluster", "dissolve", primary.folder)
    assert refusal.returncode == UNAVAILABLE, refusal.stderr
    assert "neither standby follows it" in refusal.stderr


def test_while_that_standby_reboots():
    expect_it_to_outlast(stopped)


def test_dissolved_onto_another():
    cluster, standby, part = readable_only_on_a_standby()
    survivor = cluster.dissolve()
    require(survivor is not standby, "another member to stay")
    expect_it_on_one_server(cluster, survivor, part)


def test_that_standby_is_sent_a_copy():
    cluster, standby, part = readable_only_on_a_standby(others_disks="400m")
    standby.stop()
    db = cluster.connect()
    [filler] = make_objects(db, file="filler")
    for _ in range(300):  # More log than the others can keep for it.
        write(db, filler, os.urandom(MIB))
    standby.start()
    cluster.await_whole()
    require("taking a copy" in standby.log(), "the standby to take a copy")
    expect_it_back(cluster, part)


def test_that_standby_is_replaced_once_the_page_has_been_listed():
    cluster, standby, part = readable_only_on_a_standby()
    succeed(cluster.cli("lost"))
    standby.stop()
    standby.empty()
    expect_it_back(cluster, part)


def test_a_page_that_no_member_can_read_does_not_prevent_dissolving():
    cluster, _, _ = with_a_page_set_aside()
    survivor = cluster.dissolve()
    survivor.flags = ["--listen", survivor.address]
    survivor.start()
    assert "still cannot be read" in succeed(cluster.cli("lost"))
