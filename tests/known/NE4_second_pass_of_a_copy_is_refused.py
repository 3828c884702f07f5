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
