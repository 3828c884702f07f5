"""No confirmed commit is lost if `log` is moved to another disk under a running server."""

import shutil
from pathlib import Path

from harness import Server, attempt, cli, succeed
from operating import part_in, put


def test_between_the_copy_and_the_removal():
    server = Server()
    put(server, "old")
    log = server.folder / "log"
    with server.frozen():
        succeed(attempt("cp", "-a", log, "moved"))
    put(server, "confirmed")
    shutil.rmtree(log)
    log.symlink_to(Path("moved").resolve())
    server.stop()
    adopted = cli("adopt", server.folder, "--current")
    assert adopted.returncode == 0, adopted.stderr
    assert part_in(server.folder) == "confirmed"
