"""All that a session makes the server keep is weighed and bounded."""

import contextlib
import time

import wire
from harness import Server


def test_anchors_with_no_request():
    server = Server(memory="64MiB")
    guest = wire.Wire(server.account("guest", "read-only"))
    keys, deadline = range(1, 1001), time.monotonic() + 20
    with contextlib.suppress(OSError):
        while time.monotonic() < deadline and server.peak_memory() < 400:
            guest.send(anchored=keys, ended=keys[::-1])
    assert server.peak_memory() < 400, f"{server.peak_memory():.0f} MiB under a bound of 64"
