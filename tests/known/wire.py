"""A client that speaks docs/protocol.md itself, and so can say what the library would not."""

import re
import socket
import ssl
import struct

NOTHING, PING = b"\x00", b"\x0a"


def u32(number):
    return struct.pack("<I", number)


def u64(number):
    return struct.pack("<Q", number)


def sized(data):
    return u32(len(data)) + data


def many(items):
    items = list(items)
    return u32(len(items)) + b"".join(items)


def one_object(object_id):
    page, serial = divmod(object_id, 1 << 32)
    return u32(page) + many([u32(serial) * 2])


def begun(key, retries=0):
    return u64(key) + u64(0) + u32(retries) + b"\0" + sized(b"")


def progress(key, read=(), adopted=()):
    return u64(key) + many(map(one_object, read)) + many([]) + many(map(one_object, adopted))


def put(object_id, data):
    """The redo that writes one object."""
    page, serial = divmod(object_id, 1 << 32)
    return u32(page) + sized(u32(serial) + sized(data))


def upload(key, redo):
    return b"\x05" + u64(key) + sized(redo)


def commit(key, sequence, redo=b""):
    return b"\x06" + u64(key) + u64(sequence) + sized(redo)


class Wire:
    """Once the server has ended the session, its calls raise OSError."""

    def __init__(self, url):
        account, secret, host, port = re.match(r"strake://(.*?):(.*?)@(.*):(\d+)/", url).groups()
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        self._socket = tls.wrap_socket(socket.create_connection((host, int(port))))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._input = self._socket.makefile("rb")
        hello = u32(2) + sized(account.encode()) + sized(secret.encode()) + sized(b"") + b"\0"
        self._socket.sendall(sized(hello))
        self._seen, self._horizon = 0, self._frame()[17:25]

    def _frame(self):
        frame = self._input.read(int.from_bytes(self._input.read(4), "little"))
        if frame[:1] in (b"", b"\0"):
            raise ConnectionError(f"the server ended the session: {frame[6:100]}")
        return frame

    def send(self, request=NOTHING, anchored=(), begun=(), progress=(), ended=()):
        disclosure = map(u64, anchored), begun, progress, map(u64, ended), []
        head = u64(self._seen) + self._horizon + b"\0"
        self._socket.sendall(sized(head + b"".join(map(many, disclosure)) + request))

    def call(self, request=PING, **disclosure):
        """Sends, and waits for the server's next message."""
        self.send(request, **disclosure)
        self._seen, self._horizon = self._seen + 1, self._frame()[9:17]
