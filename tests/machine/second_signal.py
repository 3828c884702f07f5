"""No signal ends a server that is saving its removed log, though a signal began the stop."""

import shutil
from pathlib import Path

from harness import HANG_TIME, Fault, Server, attempt, cli, require, succeed, within
from operating import part_in, put


def test_with_two_signals():
    pause = Fault("pause", "pages/images")
    server = Server(launcher=pause.launcher)
    put(server, "old")
    log = server.folder / "log"
    with server.frozen():
        succeed(attempt("cp", "-a", log, "moved"))
    pause.begin()
    put(server, "confirmed")
    with server.frozen():
        shutil.rmtree(log)
        log.symlink_to(Path("moved").resolve())
        server.process.terminate()
    require(within(HANG_TIME, lambda: "stopping" in server.log()), "a stop")
    server.process.terminate()
    pause.end()
    code = server.process.wait(HANG_TIME)
    cli("adopt", server.folder, "--current")
    print(f"it ended with {code}")
    assert part_in(server.folder) == "confirmed"
