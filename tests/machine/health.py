"""/health says what is so."""

import contextlib
import socket

from harness import HANG_TIME, Fault, Server, make_objects, repeat, within, write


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
