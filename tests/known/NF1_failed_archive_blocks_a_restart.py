"""A database that was once restored starts with an archive that can be read but not flushed."""

from harness import Fault, background, require, succeed, within
from operating import archived, replace_by_a_restore


def restart(kind, restored=True):
    fault = Fault(kind, "/archive/")
    server = archived(launcher=fault.launcher)
    if restored:
        replace_by_a_restore(server)
        server.start()
    succeed(server.cli("backup", "later"))
    server.stop()
    fault.begin()
    stopped = server.process
    background(server.start)
    require(within(10, lambda: server.process is not stopped), "a start")
    assert within(15, lambda: " ready " in server.log()), server.log()


def test_flushes_fail():
    restart("no-room-to-force")


def test_flushes_hang():
    restart("pause")
