"""No confirmed commit is lost if `log` is moved to another disk under a running server."""

import os
import shutil
from pathlib import Path

from harness import HANG_TIME, MIB, Fault, Server, attempt, cli, make_objects, succeed, within
from operating import part_in, put


def move_the_log(commit, end, **options):
    server = Server(**options)
    put(server, "old")
    log = server.folder / "log"
    with server.frozen():
        succeed(attempt("cp", "-a", log, "moved"))
    commit(server)
    put(server, "confirmed")
    with server.frozen():  # Or it might add a file to the emptied folder.
        shutil.rmtree(log)
    log.symlink_to(Path("moved").resolve())
    end(server)
    adopted = cli("adopt", server.folder, "--current")
    assert adopted.returncode == 0, adopted.stderr
    assert part_in(server.folder) == "confirmed"


def await_the_stop(server):
    assert within(HANG_TIME, server.process.poll)


def test_between_the_copy_and_the_removal():
    move_the_log(lambda _: None, Server.stop)


def test_an_idle_server_stops_by_itself():
    move_the_log(lambda _: None, await_the_stop)


def test_a_signal_does_not_cut_that_short():
    pause = Fault("pause", "pages/images")

    def stop_it_too(server):
        assert within(HANG_TIME, lambda: "stopping" in server.log())
        server.process.terminate()
        pause.end()
        await_the_stop(server)

    move_the_log(lambda _: pause.begin(), stop_it_too, launcher=pause.launcher)


def test_the_copy_lacks_whole_files_and_a_save_fails():
    def fill_new_files(server):
        make_objects(server.connect(timeout=HANG_TIME), 40, os.urandom(MIB))

    def fail_to_save(server):
        assert server.cli("put", "part", "--timeout", 3, input="refused").returncode != 0
        await_the_stop(server)

    move_the_log(fill_new_files, fail_to_save)
