"""A new object meets its file's scanners, even if its id was locked before it was handed out."""

import contextlib

import strake
from harness import Server, require


def test_two_updates_fill_an_empty_file():
    def first_id_in(name):
        file = b.update(lambda tx: tx.create_file(name))
        return a.update(lambda tx: tx.create(file, b""))

    server = Server()
    a, b = server.connect(), server.connect()
    one, two = first_id_in("one"), first_id_in("two")
    coming = 2 * two - one
    first, second = a.begin(), b.begin()
    with contextlib.suppress(strake.NotFound):
        first.read_for_update(coming)
    file = b.update(lambda tx: tx.create_file("three"))
    require(not list(first.scan(file)) and not list(second.scan(file)), "an empty file")
    require(first.create(file, b"a") == coming, "the id that was foreseen")
    with contextlib.suppress(strake.Conflict):
        first.commit()
    with contextlib.suppress(strake.Conflict):
        second.create(file, b"b")
        second.commit()
    count = b.view(lambda view: len(list(view.scan(file))))
    assert count == 1, f"{count} updates found the file empty, and filled it"
