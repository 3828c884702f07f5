"""--memory bounds the server's resident memory, even if it is small."""

import os

from harness import MIB, Server, make_objects, write


def test_smallest():
    server = Server(memory="16MiB")
    make_objects(server.connect())
    assert server.peak_memory() < 18, f"{server.peak_memory():.0f} MiB under a bound of 16"


def test_restart_with_little_more_than_a_commit():
    server = Server(memory="2GiB")
    db = server.connect()
    parts = [make_objects(db, data=bytes(50 * MIB), file=str(name))[0] for name in range(4)]
    for part in parts:
        write(db, part, os.urandom(50 * MIB))
    server.kill()
    server.memory = "64MiB"
    server.start()
    assert server.peak_memory() < 70, f"{server.peak_memory():.0f} MiB under a bound of 64"
