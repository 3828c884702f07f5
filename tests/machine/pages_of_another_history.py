"""`adopt --current` refuses the `pages` of a copy that has gone its own way."""

from pathlib import Path

from harness import Server, attempt, cli, succeed, without_anchors
from operating import put, serve_instead


def test_though_every_page_reads():
    without_anchors()
    server = Server(folder=Path("db"))
    server.stop()
    succeed(attempt("cp", "-a", "db", "trial"))
    succeed(cli("adopt", "trial", "--new-history"))
    for folder in ["trial", *["db"] * 5]:
        serve_instead(server, folder)
        put(server, folder)
    server.stop()
    succeed(attempt("sh", "-ec", "rm -r db/pages; cp -a trial/pages db"))
    refused = cli("adopt", "db", "--current")
    assert refused.returncode == 12 and "different times" in refused.stderr, refused.stderr
