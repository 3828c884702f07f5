"""An empty mount point does not pass for the archive of a restored database."""

from pathlib import Path

from harness import cli, succeed, within
from operating import archived, starts_on


def test_that_was_given_no_archive():
    server = archived()
    server.stop()
    Path("archive").rename("away")
    Path("archive").mkdir()
    succeed(cli("restore", "backup", "new"))
    if starts_on(server, "new", *server.flags):
        succeed(server.cli("backup", "second"))
        assert not within(5, lambda: server.health() == "ok"), "it reports good health"
