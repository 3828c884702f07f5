"""A restore does not pass for whole if commits were confirmed without the archive."""

from harness import Fault
from operating import archived, expect_whole_or_warned, put


def test_hung_disk():
    fault = Fault("freeze", "/archive/")
    server = archived(launcher=fault.launcher)
    fault.begin()
    put(server, "confirmed")
    server.kill()
    expect_whole_or_warned("confirmed")
