"""No commit is confirmed from a file of the log that has been moved to another disk."""

import shutil

from harness import Server, cli, succeed
from operating import part_in, put


def test_while_the_server_runs():
    server = Server()
    put(server, "old")
    log = server.folder / "log"
    shutil.copytree(log, moved := server.folder.with_name("moved"))
    shutil.rmtree(log)
    log.symlink_to(moved)
    if server.cli("put", "part", input="confirmed").returncode == 0:
        server.stop()
        succeed(cli("adopt", server.folder, "--current"))
        assert part_in(server.folder) == "confirmed"
