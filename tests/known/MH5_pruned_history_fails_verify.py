"""An archive verifies once a history that a later one replaced is pruned as `verify` advises."""

import shutil
from pathlib import Path

from harness import cli, require
from operating import archived, put, replace_by_a_restore, restore, serve_instead


def test_between_two_others():
    server = archived()
    first = set(Path("archive").iterdir())
    replace_by_a_restore(server)
    [abandoned] = set(Path("archive").iterdir()) - first
    require(restore("second").returncode == 0, "a second restore")
    serve_instead(server, "second", *server.flags)
    put(server, "newest")
    server.stop()
    require(cli("verify", "archive").returncode == 0, "a sound archive")
    shutil.rmtree(abandoned)
    verified = cli("verify", "archive")
    assert verified.returncode == 0, verified.stderr
