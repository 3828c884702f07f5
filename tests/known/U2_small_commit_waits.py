"""A small commit passes large ones that are on their way into the log."""

import json

from harness import MIB, Fault, Server, make_objects, write

LARGE_COMMIT = """
strake.connect(url).update(lambda tx: tx.create(tx.create_file(sys.argv[1]), bytes(52 << 20)))
"""


def test_behind_two_large_ones():
    slow = Fault("slow-writes", "/db/log/")
    server = Server(memory="2GiB", launcher=slow.launcher)
    db = server.connect()
    [part] = make_objects(db)

    def logged():
        return json.loads(db.status_json())["store"]["log_bytes_written"] / MIB

    slow.begin()
    large = [server.python(LARGE_COMMIT, name) for name in ("one", "two")]
    while any(client.poll() is None for client in large):
        before = logged()
        write(db, part, b"8 bytes.")
        ahead = logged() - before
        assert ahead < 16, f"it waited for {ahead:.0f} MiB of log"
