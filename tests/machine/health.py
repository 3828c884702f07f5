"""/health says what is so."""

import contextlib
import os
import socket

import strake
from harness import (
    HANG_TIME,
    Fault,
    Server,
    cli,
    make_objects,
    repeat,
    replace_stored,
    succeed,
    within,
    write,
)
from operating import stop_with_pages_stored


def stalls(folder, complaint):
    stall = Fault("stall", f"/db/{folder}/")
    server = Server(memory="16MiB", launcher=stall.launcher)
    db = server.connect()
    [part] = make_objects(db)
    stall.begin()
    repeat(write, db, part, bytes(500_000), pause=0.05)
    assert within(HANG_TIME, lambda: complaint in server.health()), server.health()
    stall.end()
    assert within(HANG_TIME, lambda: server.health() == "ok"), server.health()


def test_stalled_disk_of_pages():
    stalls("pages", "the disk of pages/ has stopped answering")


def test_stalled_disk_of_state():
    stalls("state", "the disk of state/ has stopped answering")


def test_stalled_disk_of_the_log():
    stalls("log", "the log's disk has stopped answering")


def test_idle_sockets():
    server = Server()

    def answers_among_new_ones():
        with contextlib.ExitStack() as idle:
            for _ in range(100):
                idle.enter_context(socket.create_connection(("127.0.0.1", server.metrics_port())))
            return server.health() == "ok"

    assert within(HANG_TIME, answers_among_new_ones)


def test_keys_that_are_put_right():
    server = Server()
    keys = server.folder / "keys.json"
    sound = keys.read_bytes()
    keys.write_text("{")
    assert within(HANG_TIME, lambda: "keys.json" in server.health())
    keys.write_bytes(sound)
    assert within(HANG_TIME, lambda: server.health() == "ok"), server.health()


def test_names_of_accounts_and_revisions_are_only_in_the_status():
    server = Server("--revision-limit", "16MiB")
    db = strake.connect(succeed(cli("user", "add", server.folder, "drafter-7")), timeout=HANG_TIME)
    parts = make_objects(db, 16_000, os.urandom(1500))
    db.create_revision('bid "for" hull 412')

    def rewrite():
        db.update(lambda tx: [tx.write(one, os.urandom(1500)) for one in parts])
        return "revision-limit" in server.health()

    assert within(HANG_TIME, rewrite), server.health()
    [problem] = [one for one in server.status()["problems"] if "revision-limit" in one]
    for name in "drafter-7", "bid", "hull 412":
        assert name in problem
        assert name not in server.health()


def test_so_is_the_name_of_a_damaged_revision():
    server = Server()
    db = server.connect(timeout=HANG_TIME)
    make_objects(db, data=b"the keel")
    db.create_revision("hull 412")
    stop_with_pages_stored(server)
    replace_stored(server, b"the keel", b"THE KEEL")
    server.start()
    server.cli("lost", "--erase")
    assert within(HANG_TIME, lambda: "has lost a page" in server.health()), server.health()
    assert "hull 412" in str(server.status()["problems"])
    assert "hull 412" not in server.health()
