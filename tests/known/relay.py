"""A faulty network between clients and one server."""

import contextlib
import ctypes
import math
import os
import queue
import shutil
import socket
import threading
import time

from harness import Server, background, prepare_machine, skip_without

NEW_NETWORK = 0x40000000


def make_bulk(db, count, size):
    """New objects that take their full size on a link. One slow handshake turns compression on."""

    def make(tx):
        file = tx.create_file("parts")
        return [tx.create(file, os.urandom(size)) for _ in range(count)]

    return db.update(make)


class Relay:
    """Clients that connect to `url` are `delay` seconds from the server, each way.

    The ways are "up", towards the server, and "down". Each may have a `rate` in bytes a second, and
    those in `cut` discard what comes, and the close too. After `hold_after` bytes have gone down,
    the rest waits until that is raised. With `backlog`, it stops reading while that many reads of
    up to 8 KiB wait. In a `tunnel`, as in one of ssh, all connections go up through one queue.
    """

    def __init__(self, server, url=None, delay=0, backlog=0, tunnel=False):
        self.rate, self.cut = {}, set()
        self.hold_after, self._gone_down = math.inf, 0
        self._delay, self._target = delay, ("127.0.0.1", server.port)
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.url = (url or server.url).replace(server.address, address)
        self._sockets, self._backlog = [], backlog
        self._tunnel, self._tunnel_clear, self._entering = tunnel, 0, threading.Lock()
        background(self._accept)

    def reset(self):
        """Ends the present connections, and tells both sides."""
        for end in self._sockets:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def is_holding(self):
        return self._gone_down > self.hold_after

    def _accept(self):
        while True:
            near = self._listener.accept()[0]
            with contextlib.suppress(ConnectionError):
                far = socket.create_connection(self._target)
                self._sockets += near, far
                for way, source, sink in ("up", near, far), ("down", far, near):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    on_the_way = queue.Queue(self._backlog)
                    background(self._take, way, source, on_the_way)
                    background(self._deliver, way, on_the_way, sink)

    def _take(self, way, source, on_the_way):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 13):
                on_the_way.put((self._time_to_leave(way, data) + self._delay, data))
        on_the_way.put(None)

    def _time_to_leave(self, way, data):
        if not self._tunnel or way != "up":
            return time.monotonic()
        with self._entering:
            start = max(self._tunnel_clear, time.monotonic())
            self._tunnel_clear = start + len(data) / self.rate.get(way, math.inf)
            return self._tunnel_clear

    def _deliver(self, way, on_the_way, sink):
        with contextlib.suppress(OSError):
            for due, data in iter(on_the_way.get, None):
                sending = len(data) / self.rate[way] if way in self.rate else 0
                time.sleep(max(sending, due - time.monotonic()))
                if way == "down":
                    self._gone_down += len(data)
                    while self.is_holding():
                        time.sleep(0.02)
                if way not in self.cut:
                    sink.sendall(data)
            if way not in self.cut:
                sink.shutdown(socket.SHUT_RDWR)


def shell(*commands):
    prepare_machine("sh", "-ec", "; ".join(commands))


def server_on_a_bridge():
    skip_without(shutil.which("tc"), "tc")
    skip_without(ctypes.CDLL(None).unshare(NEW_NETWORK) == 0, "a network of its own")
    shell(
        "ip link set lo up",
        "ip link add name br0 type bridge",
        "ip addr add 10.9.0.1/24 dev br0",
        "ip link set br0 address 02:00:00:00:00:01 up",
    )
    server = Server()
    server.stop()
    server.address = server.address.replace("127.0.0.1", "10.9.0.1")
    server.url = server.url.replace("127.0.0.1", "10.9.0.1")
    server.start()
    return server
