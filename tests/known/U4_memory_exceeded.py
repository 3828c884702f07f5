"""--memory bounds the server's resident memory."""

import os

from harness import MIB, Server, ending, make_objects, write

LARGE_COMMIT = """
db = strake.connect(url)
db.update(lambda tx: tx.create(tx.create_file(sys.argv[1]), bytes(50 << 20)))
"""


def test_large_commits():
    server = Server(memory="128MiB")
    for client in [server.python(LARGE_COMMIT, name) for name in range(6)]:
        ending(client, 60)
    assert server.peak_memory() < 140, f"{server.peak_memory():.0f} MiB under a bound of 128"


def test_restart_with_less():
    server = Server(memory="2GiB")
    db = server.connect()
    parts = [make_objects(db, data=bytes(50 * MIB), file=str(name))[0] for name in range(4)]
    for part in parts:
        write(db, part, os.urandom(50 * MIB))
    server.kill()
    server.memory = "64MiB"
    server.start()
    assert server.peak_memory() < 70, f"{server.peak_memory():.0f} MiB under a bound of 64"
