"""Whatever its address, a single server answers to all of the machine's anchors."""

import shutil

from harness import Server, anchors, cli, pass_for_snapshot, succeed
from operating import put, refusal_of, serve_instead


def give_new_address(server):
    (other := Server()).stop()  # Its port stays reserved.
    anchors(other.address)[0].unlink()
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


def serve_the_snapshot_elsewhere(server, *adoption):
    """Gives its anchor. The server is then stopped, with its own folder and address."""
    own = server.folder, server.address, server.url
    give_new_address(server)
    if adoption:
        succeed(cli("adopt", "snapshot", *adoption))
    serve_instead(server, "snapshot")
    put(server, "later")
    server.stop()
    [anchor] = anchors(server.address)
    server.folder, server.address, server.url = own
    return anchor


def test_an_old_volume_is_refused_at_an_address_that_the_server_has_left():
    anchor = serve_the_snapshot_elsewhere(server := with_snapshot())
    assert str(anchor) in refusal_of(server)
    assert "which this folder lacks" in cli("user", "add", server.folder, "clerk").stderr
    anchor.unlink()  # It says that this ends the refusal, if the other was only a test.
    server.start()
    assert succeed(server.cli("get", "part")) == "old"


def test_and_also_after_a_new_history_has_begun_at_the_later_address():
    server = with_snapshot()
    own = server.folder, server.address, server.url
    give_new_address(server)
    serve_instead(server, "snapshot")
    put(server, "later")
    server.stop()
    succeed(cli("adopt", "snapshot", "--new-history"))
    server.start()
    server.stop()
    server.folder, server.address, server.url = own
    assert "which this folder lacks" in refusal_of(server)


def test_a_snapshot_with_a_new_history_does_not_bar_the_original():
    serve_the_snapshot_elsewhere(server := with_snapshot(), "--new-history")
    server.start()
    assert succeed(server.cli("get", "part")) == "old"
