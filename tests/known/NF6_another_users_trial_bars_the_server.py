"""A trial that may not read the running server's folder in the archive does not replace it."""

import os
from pathlib import Path

from harness import Server, background, skip_without, succeed, within
from operating import archived, restore, starts_on

NOBODY = 65534


def test_beside_the_server():
    skip_without(
        os.geteuid() == 0 and "4294967295" in Path("/proc/self/uid_map").read_text(), "root"
    )
    server = archived()
    succeed(restore("trial"))
    [history] = Path("archive").iterdir()
    trial = Server()
    trial.stop()
    stopped = trial.process
    trial.folder, trial.flags = Path("trial").resolve(), server.flags
    trial.launcher = ("setpriv", "--bounding-set", "-dac_override,-dac_read_search")
    os.chown(history, NOBODY, NOBODY)
    background(trial.start)
    within(10, lambda: trial.process is not stopped and " ready " in trial.log())
    trial.kill()
    os.chown(history, 0, 0)
    assert starts_on(server, server.folder, *server.flags), server.log()
