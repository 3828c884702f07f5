"""A whole copy of a stopped server is adopted, though it was written over an earlier pass."""

from pathlib import Path

from harness import Server, attempt, cli, succeed
from operating import put, stop_with_pages_stored


def test_whose_first_pass_met_a_checkpoint(trigger=True):
    server = Server(folder=Path("db"))
    put(server, "confirmed")
    Path("copy").mkdir(mode=0o700)
    if trigger:
        succeed(attempt("cp", "-aL", "db/log", "db/pages", "copy"))
    stop_with_pages_stored(server)
    succeed(attempt("cp", "-aL", "db/.", "copy"))
    adopted = cli("adopt", "copy", "--current")
    assert adopted.returncode == 0, adopted.stderr


def test_or_whose_pages_are_older_but_lack_nothing():
    server = Server(folder=Path("db"))
    put(server, "confirmed")
    server.stop()
    succeed(attempt("cp", "-a", "db/pages", "pages"))
    server.start()
    server.stop()
    succeed(attempt("sh", "-ec", "rm -r db/pages; mv pages db"))
    adopted = cli("adopt", "db", "--current")
    assert adopted.returncode == 0, adopted.stderr
