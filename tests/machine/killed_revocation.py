"""A restore has the change of a killed `strake user`, or says that it may lack it."""

import itertools

from harness import Fault, cli, succeed, without_anchors
from operating import archived, restore


def test_at_each_force():
    without_anchors()
    server = archived()
    server.stop()
    for forces in itertools.count():
        name, killing = f"leaver-{forces}", Fault("killed", forces).begin().launcher
        server.account(name, "read-write")
        if cli("user", "revoke", server.folder, name, launcher=killing).returncode >= 0:
            return
        if name not in succeed(cli("user", "list", server.folder)) and not restore(name).stderr:
            assert name not in succeed(cli("user", "list", name)), "it is back, with no warning"
