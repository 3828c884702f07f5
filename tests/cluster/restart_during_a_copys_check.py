"""No machine may be lost before a copy has been checked, even if its receiver restarts."""

import os

from machines import Cluster

from harness import HANG_TIME, MIB, Fault, cli, make_objects, require, within, write
from operating import flip

KEEL = b"the keel's only drawing"


def test_with_a_clean_stop():
    cluster = Cluster().form()
    *senders, receiver = cluster.roles()
    receiver.stop()
    receiver.empty()
    db = cluster.connect()
    for number in range(60):
        [filler] = make_objects(db, data=os.urandom(MIB), file=f"filler {number}")
    make_objects(db, data=KEEL, file="keel")
    files = [sender.folder / "pages/images" for sender in senders]
    while not all(KEEL in file.read_bytes() for file in files):
        for _ in range(10):
            write(db, filler, os.urandom(2 * MIB))
    places = {file: file.read_bytes().rindex(KEEL) for file in files}

    receiver.enter("replace", receiver.name, by=cluster)
    slow = Fault("slow-read", "pages/images").begin()  # Stands in for a large database.
    receiver.launcher = slow.launcher
    receiver.start()
    copy = receiver.folder / "pages/images"
    require(within(HANG_TIME, lambda: copy.exists() and copy.stat().st_size), "a copy")
    with receiver.frozen():
        require(KEEL not in copy.read_bytes(), "the copy to be under way")
        for file, place in places.items():
            flip(file, place)  # The sender's disk misreads it after its own check.
    cluster.await_status(lambda status: len(status["in_sync"]) == 3)
    for file, place in places.items():
        flip(file, place)
    require(not cluster.status()["can_lose_one"], "the check to be under way")
    receiver.stop()
    receiver.start()
    slow.end()
    cluster.await_whole()
    receiver.stop()
    done = cli("verify", receiver.folder)
    assert done.returncode == 0, f"it could lose one, but {done.stderr}"


def test_no_copy_is_taken_until_a_restart_would_remember_it():
    cluster = Cluster().form()
    receiver = cluster.roles()[-1]
    receiver.stop()
    receiver.empty()
    receiver.enter("replace", receiver.name, by=cluster)
    unwritable = Fault("bad-rename", "unchecked-copy").begin()
    receiver.launcher = unwritable.launcher
    receiver.start()
    has_store = (receiver.folder / "state/root").exists
    assert within(HANG_TIME, lambda: receiver.log().count("cannot take a copy") > 1 or has_store())
    assert not has_store()
    unwritable.end()
    cluster.await_whole()
