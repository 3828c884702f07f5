"""--memory bounds the server's resident memory, even if it is small."""

import os

import strake
from harness import (
    HANG_TIME,
    MIB,
    Server,
    background,
    fill,
    make_objects,
    small_disk,
    write,
)
from relay import Relay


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


def save_at_once(connections, size):
    data = bytes(size)
    saves = [
        background(make_objects, db, 1, data, str(name)) for name, db in enumerate(connections)
    ]
    for save in saves:
        save.join()


def test_restart_on_a_full_disk():
    disk = small_disk("2500M")
    server = Server(folder=disk / "db", memory="4GiB")
    db = server.connect(timeout=HANG_TIME)
    for name in range(70):
        make_objects(db, data=b"p" * 10 * MIB, file=str(name))
    server.kill()
    # The page file loses its spare room, as if it had not kept ahead of the commits.
    with (server.folder / "pages/images").open("r+b") as images:
        slabs = iter(lambda: images.read(4 * MIB), b"")
        images.truncate(max(images.tell() for slab in slabs if slab != bytes(len(slab))))
    fill(disk)
    server.memory = "128MiB"
    server.start()
    assert server.peak_memory() < 160, f"{server.peak_memory():.0f} MiB under a bound of 128"


def test_large_commits_that_arrive_slowly():
    server = Server(memory="128MiB")
    relay = Relay(server, backlog=100)
    relay.rate["up"] = 7_000_000
    save_at_once([strake.connect(relay.url, timeout=100) for _ in range(6)], 50 * MIB)
    assert server.peak_memory() < 160, f"{server.peak_memory():.0f} MiB under a bound of 128"
