"""At an address that is new to it, a single server answers to the machine's other anchors."""

import shutil

from harness import Server, cli, pass_for_snapshot, succeed
from operating import put, refusal_of, serve_instead


def give_new_address(server):
    (other := Server()).stop()  # Its port stays reserved.
    server.url = server.url.replace(server.address, other.address)
    server.address = other.address


def with_snapshot():
    server = Server()
    put(server, "old")
    server.stop()
    shutil.copytree(server.folder, "snapshot")
    pass_for_snapshot("snapshot")
    return server


def test_an_old_volume_is_refused():
    (server := with_snapshot()).start()
    put(server, "confirmed")
    server.stop()
    give_new_address(server)
    server.folder = "snapshot"
    assert "which this folder lacks" in refusal_of(server)
    succeed(cli("adopt", "snapshot", "--current"))
    refusal_of(server)
    succeed(cli("adopt", "snapshot", "--new-history"))
    server.start()
    assert succeed(server.cli("get", "part")) == "old"


def test_a_snapshot_that_is_served_elsewhere_does_not_bar_the_original():
    server = with_snapshot()
    folder, address, url = server.folder, server.address, server.url
    give_new_address(server)
    serve_instead(server, "snapshot")
    put(server, "a test")
    server.address, server.url = address, url
    serve_instead(server, folder)
    assert succeed(server.cli("get", "part")) == "old"
