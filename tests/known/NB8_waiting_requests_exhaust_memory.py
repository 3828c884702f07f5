"""One session's requests stay within --memory while they wait for a lock."""

import contextlib
import socket
import ssl
import struct
import time
import urllib.parse

from harness import MIB, Server, make_objects

NONE = struct.pack("<I", 0)  # An empty list or string.
HOLDERS = 60  # Each keeps the lock for 0.9 s.
MOST_MIB = 512


def sized(data):
    return struct.pack("<I", len(data)) + data


class Session:
    """Speaks protocol 5, and discards what it is sent."""

    def __init__(self, url):
        parts = urllib.parse.urlsplit(url)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        self.link = tls.wrap_socket(socket.create_connection((parts.hostname, parts.port), 20))
        account = sized(parts.username.encode()) + sized(parts.password.encode())
        self.link.sendall(sized(struct.pack("<I", 5) + account + NONE + b"\0"))
        self.link.recv(1 << 16)

    def send(self, request, begins=None):
        begun = NONE
        if begins:
            begun = struct.pack("<IQQI?IQ?IQI", 1, begins, 0, 20, 0, 0, 0, 0, 0, 100_000, 0)
        self.link.sendall(sized(bytes(17) + NONE + begun + NONE * 3 + b"\0" + request))


def fetch_for_update(key, pages=NONE, descent=b"\0"):
    return struct.pack("<BQ??I", 1, key, 0, 1, 0) + pages + bytes(26) + descent


def flood(send, size):
    server = Server(memory="256MiB")
    page, serial = divmod(make_objects(server.connect())[0], 1 << 32)
    session = Session(server.account("writer", "read-write"))
    wanted = struct.pack("<5I", 1, page, 1, serial, serial) + b"\1\0\0"
    deadline = time.monotonic() + 40
    for key in range(1, HOLDERS + 1):
        session.send(fetch_for_update(key, wanted), begins=key)
    with contextlib.suppress(OSError):  # The server may end it.
        for key in range(100, 900):
            send(session, key, page, serial, bytes(size))
            if server.peak_memory() > MOST_MIB or time.monotonic() > deadline:
                break
    peak = server.peak_memory()
    assert peak < MOST_MIB, f"one session took it to {peak:.0f} MiB, with --memory 256MiB"


def test_keys_of_descents(size=MIB):
    def send(session, _key, _page, _serial, padding):
        descent = b"\1" + struct.pack("<I", 2) + sized(padding) + struct.pack("<I?", 1, 0)
        session.send(fetch_for_update(HOLDERS, descent=descent))

    flood(send, size)


def test_dropped_files_of_commits(size=MIB):
    def send(session, key, page, serial, padding):
        redo = struct.pack("<4I", page, 8, serial, 0)
        terms = b"\1" + NONE + struct.pack("<I", len(padding) // 4) + padding + b"\0"
        session.send(struct.pack("<BQQ", 6, key, key) + sized(redo) + terms + b"\0", begins=key)

    flood(send, size)
