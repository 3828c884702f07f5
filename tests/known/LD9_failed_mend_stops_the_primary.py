"""A primary that cannot mend the old log that a standby lacks stays up, and sends a copy."""

import os

from machines import Cluster

from harness import MIB, Fault, make_objects, within, write
from operating import flip

MARK = "what the standby lacks"


def test_a_block_that_cannot_be_written():
    cluster, fault = Cluster(), Fault("unwritable-sectors", "log/segment")
    primary, _, absent = cluster.machines
    primary.launcher = fault.launcher
    cluster.form().switch_over("--to", primary.name)
    absent.stop()
    db = cluster.connect()
    [part] = make_objects(db, data=MARK.encode() + bytes(100))
    for _ in range(100):  # Until the primary has it only on disk.
        write(db, part, os.urandom(MIB))
    for segment in primary.folder.glob("log/segment*"):
        if (place := segment.read_bytes().find(MARK.encode())) >= 0:
            flip(segment, place + 50)
            fault.begin([f"{place} {MARK}"])
    absent.start()
    caught_up = within(30, lambda: absent.name in cluster.status()["in_sync"])
    assert primary.process.poll() is None, primary.log().splitlines()[-1]
    assert caught_up
