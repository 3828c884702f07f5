"""A server stays announced until its disk is free, since commands wait only for the former."""

import ctypes
import os
import struct

from machines import Cluster

from harness import Server, require

IN_CLOSE = 0x18
EVENT = struct.Struct("iIII")


def closed_by_stopping(server):
    """The names in its folder, in the order in which the server closed them."""
    libc = ctypes.CDLL(None)
    watch = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
    require(libc.inotify_add_watch(watch, bytes(server.folder), IN_CLOSE) >= 0, "inotify")
    server.stop()
    events, names = os.read(watch, 1 << 20), []
    while events:
        end = EVENT.size + EVENT.unpack_from(events)[-1]
        names.append(events[EVENT.size : end].rstrip(b"\0").decode())
        events = events[end:]
    return names


def expect_the_disk_to_be_released_first(server):
    names = [name for name in closed_by_stopping(server) if name in ("state", "address")]
    assert names[-2:] == ["state", "address"], names


def test_a_single_one_releases_its_disk_first():
    expect_the_disk_to_be_released_first(Server())


def test_a_member_releases_its_disk_first():
    cluster = Cluster()
    cluster.begin()
    expect_the_disk_to_be_released_first(cluster.primary())
