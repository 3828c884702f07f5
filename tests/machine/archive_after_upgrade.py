"""A database of 0.2.0 that has an archive and a backup is healthy after the upgrade."""

from pathlib import Path

from harness import SOURCE, Server, attempt, cli, succeed, within


def test_backup_is_still_known():
    succeed(attempt("tar", "-xf", SOURCE / "tests/compatibility/format-3-archive.tar.xz"))
    server = Server()
    server.stop()
    server.folder, server.flags = Path("database"), ("--archive", Path("first-archive").resolve())
    succeed(cli("adopt", server.folder, "--current"))
    for _ in range(2):  # The second start reads what the first recorded.
        server.start()
        assert within(10, lambda: server.health() == "ok"), server.health()
        server.stop()
