"""A backup on a tight disk gives up its snapshot before a commit is refused for the room.

The bug is rare, so most runs pass.
"""

import os
import random
import shutil
import signal
import subprocess
import time

import strake
from harness import BIN, Server, Stopwatch, make_objects, repeat, small_disk, within


def test_editors_beside_slow_backups():
    server = Server(folder=small_disk("400M") / "db", memory="128MiB")
    db = server.connect()
    ids = [each for n in range(36) for each in make_objects(db, 80, bytes(60_000), f"f{n}")]
    within(10, lambda: server.status()["store"]["cleaner_lag_bytes"] < 1000)
    refusals = []

    def edit():
        try:
            db.update(lambda tx: [tx.write(x, os.urandom(60_000)) for x in random.sample(ids, 10)])
        except strake.StorageFull as error:
            refusals.append(error)

    repeat(edit)
    repeat(edit)
    watch = Stopwatch()
    while watch.seconds < 65 and not refusals:
        backup = subprocess.Popen([BIN / "strake", "backup", "backup", "--url", server.url])
        for _ in range(3):
            time.sleep(0.1)
            backup.send_signal(signal.SIGSTOP)
            time.sleep(2.5)
            backup.send_signal(signal.SIGCONT)
        backup.wait()
        shutil.rmtree("backup", ignore_errors=True)
    assert not refusals, f"a commit got StorageFull: {refusals[0]}"
