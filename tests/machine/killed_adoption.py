"""`adopt --current` can be repeated if it was killed on a copy that was written over another."""

import shutil
from pathlib import Path

from harness import Server, attempt, cli, skip_without, succeed
from operating import put


def test_at_any_removal():
    skip_without(shutil.which("strace"), "strace")
    server = Server(folder=Path("db"))
    server.stop()
    succeed(attempt("cp", "-aL", "db", "both"))
    server.start()
    put(server, "confirmed")
    server.stop()
    succeed(attempt("cp", "-aL", "db/.", "both"))
    for count in 99, *range(1, 20):  # The first is not killed.
        succeed(attempt("cp", "-aL", "both", "copy"))
        kill = ("strace", "-f", "-o", "trace", f"--inject=unlink,unlinkat:signal=KILL:when={count}")
        cli("adopt", "copy", "--current", launcher=kill)
        again = cli("adopt", "copy", "--current")
        assert again.returncode == 0, f"after removal {count}: {again.returncode} {again.stderr}"
        shutil.rmtree("copy")
