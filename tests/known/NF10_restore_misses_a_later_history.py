"""A restore warns of a later history that the archive names but has no folder of."""

import shutil
from pathlib import Path

from harness import cli, succeed
from operating import archived, replace_by_a_restore, restore, serve_instead


def test_beside_one_that_has_no_commit_yet():
    server = archived()
    first = set(Path("archive").iterdir())
    replace_by_a_restore(server)
    [middle] = set(Path("archive").iterdir()) - first
    server.start()
    succeed(server.cli("backup", "later"))
    succeed(cli("restore", "later", "third", *server.flags))
    serve_instead(server, "third", *server.flags)
    server.stop()
    shutil.rmtree(middle)
    assert "went on as" in restore("restored").stderr, "it lacks a commit, and gives no warning"
