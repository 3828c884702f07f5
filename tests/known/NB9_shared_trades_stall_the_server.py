"""A read-only account's updates, which have traded the same keys, hold up nobody as they end."""

import socket
import ssl
import struct
import urllib.parse

from harness import Server, Stopwatch, make_objects, require, within, write

NONE = struct.pack("<I", 0)  # An empty list or string.
SESSIONS, UPDATES, KEYS = 24, 1000, 100
NAMES_ROOT, NAMES_LEAF = 2, 3


def sized(data):
    return struct.pack("<I", len(data)) + data


def listed(items):
    return struct.pack("<I", len(items)) + b"".join(items)


def connect(url):
    """Speaks protocol 5."""
    parts = urllib.parse.urlsplit(url)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    link = tls.wrap_socket(socket.create_connection((parts.hostname, parts.port), 20))
    account = sized(parts.username.encode()) + sized(parts.password.encode())
    link.sendall(sized(struct.pack("<I", 5) + account + NONE + b"\0"))
    link.recv(1 << 16)
    return link


def disclose(link, begun=(), progress=()):
    link.sendall(sized(bytes(17) + NONE + listed(begun) + listed(progress) + NONE * 2 + bytes(2)))


def read_and_trade_header(update, first):
    read = struct.pack("<5I", 1, NAMES_LEAF, 1, 0, 0)
    trade = struct.pack(f"<4I{KEYS}Q", 1, NAMES_LEAF, NAMES_ROOT, KEYS, *range(first, first + KEYS))
    return struct.pack("<Q", update) + read + NONE * 2 + trade


def test_when_their_connections_close(apart=0):
    def open_updates():
        return server.status()["counters"]["open_transactions"]

    server = Server(memory="2GiB")
    url, editor = server.account("guest", "read-only"), server.connect(timeout=60)
    [part] = make_objects(editor)
    links, updates = [], range(1, UPDATES + 1)
    begun = [struct.pack("<QQI?IQ?IQI", key, 0, 0, 0, 0, 0, 0, 0, 100_000, 0) for key in updates]
    for session in range(SESSIONS):
        links.append(connect(url))
        trades = [read_and_trade_header(key, apart * (session * UPDATES + key)) for key in updates]
        disclose(links[-1], begun, trades)
        within(2, lambda: open_updates() >= len(links) * UPDATES)
        for link in links:
            disclose(link)  # Keeps its session.
    claim = editor.claim(part)
    require(claim.held(), "a claim")
    for link in reversed(links):
        link.close()
    watch, longest = Stopwatch(), 0
    while (began := watch.seconds) < 3:
        write(editor, part, b"1")
        longest = max(longest, watch.seconds - began)
    assert longest < 2, f"a save took {longest:.1f} s, and its claim's held() is {claim.held()}"
