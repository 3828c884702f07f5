"""A client tries a host's addresses side by side, as in RFC 8305."""

import socket

from harness import Fault, Server, patient_cli


def test_first_drops_packets():
    server = Server()
    url = server.url.replace("127.0.0.1", "localhost")
    two = Fault("two-addresses").begin()
    # A listener whose queue is full drops further attempts.
    with (
        socket.create_server(("127.0.0.2", server.port), backlog=0) as full,
        socket.create_connection(full.getsockname()),
    ):
        done = patient_cli("status", "--url", url, "--timeout", 6, launcher=two.launcher)
    assert done.returncode == 0, done.stderr
