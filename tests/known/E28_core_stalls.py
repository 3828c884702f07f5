"""No input within the limits holds the core for long."""

import time

import wire
from harness import Server, make_objects, require

WATCHERS = """
pages = [(10_000 + page) << 32 for page in range(200)]
offices = [strake.connect(url) for _ in range(100)]
watches = [db.watch([page + serial for page in pages]) for db in offices for serial in range(200)]
print("ready", flush=True)
input()
"""


def expect_answers(server):
    time.sleep(0.5)
    answer = server.cli("status", "--timeout", 3)
    assert answer.returncode == 0, "the server answered nobody for 3 s"


def test_one_message_of_many_entries():
    server = Server()
    [part] = make_objects(server.connect())
    reads = wire.progress(1, read=range(part + 2000, part + 802_000, 2))
    wire.Wire(server.url).send(wire.PING, begun=[wire.begun(1)], progress=[reads])
    expect_answers(server)


def test_watchers_that_leave():
    server = Server(memory="2GiB")
    watchers = server.python(WATCHERS)
    require(watchers.stdout.readline() == "ready\n", "its watches")
    watchers.kill()
    expect_answers(server)
