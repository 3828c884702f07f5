"""A member's copy of the store is whole, or it fails."""

from machines import Cluster

from harness import Server, cli, make_objects, replace_stored, within
from operating import stop_with_pages_stored


def test_the_source_cannot_mend_a_page():
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    server = Server(folder=first.folder)
    make_objects(server.connect(), data=b"the keel")
    stop_with_pages_stored(server)
    replace_stored(server, b"the keel", b"THE KEEL")
    cluster.begin()
    joiner.enter("join", url=cluster.url)
    joiner.start()
    if within(20, lambda: joiner.name in cluster.status()["in_sync"]):
        joiner.kill()
        checked = cli("verify", joiner.folder)
        assert checked.returncode == 0, f"it counts as in sync, but {checked.stderr}"
