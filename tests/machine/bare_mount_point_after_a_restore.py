"""An empty mount point does not pass for the archive of a restored database."""

from pathlib import Path

from harness import HANG_TIME, cli, succeed, within
from operating import archived, serve_instead


def test_that_was_given_no_archive():
    server = archived()
    server.stop()
    Path("archive").rename("away")
    Path("archive").mkdir()
    succeed(cli("restore", "backup", "new"))
    succeed(cli("archive", "skip", "new"))
    serve_instead(server, "new", *server.flags)
    succeed(server.cli("backup", "second"))
    assert not within(5, lambda: server.health() == "ok"), "it reports good health"

    succeed(cli("archive", "set", "new", "archive"))  # The step for one that is really lost.
    assert within(HANG_TIME, lambda: "mounted" not in server.health()), server.health()
    succeed(server.cli("backup", "third"))
    assert within(HANG_TIME, lambda: server.health() == "ok"), server.health()
