"""A discarded history's folder stays barred after its files in the archive are removed."""

from pathlib import Path

from harness import attempt, cli, succeed
from operating import archived, put, serve_instead, starts_on


def test_after_an_adoption():
    server = archived()
    earlier, [discarded] = server.folder, Path("archive").glob("[0-9a-f]*")
    server.stop()
    succeed(attempt("cp", "-a", earlier, "new"))
    succeed(cli("adopt", "new", "--new-history"))
    serve_instead(server, "new", *server.flags)
    put(server, "confirmed")
    server.stop()
    for file in discarded.glob("[!.]*"):
        file.unlink()
    assert not starts_on(server, earlier, *server.flags), "the discarded history is served"
