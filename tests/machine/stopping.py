"""Every wait of a stopping server is bounded."""

import contextlib
import os
import subprocess

from harness import (
    BIN,
    HANG_TIME,
    Fault,
    Server,
    cli,
    make_objects,
    read,
    repeat,
    require,
    within,
    write,
)


def test_full_pipe_for_the_log():
    cli("init", "db")
    serve = [BIN / "strake", "serve", "db", "--listen", "127.0.0.1:0", "--memory", "256MiB"]
    server = subprocess.Popen(serve, stderr=subprocess.PIPE, text=True)
    require(any(" ready " in line for line in server.stderr), "the server to start")
    log = os.open(f"/proc/{server.pid}/fd/2", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(log, b"x")
    server.terminate()
    assert server.wait(HANG_TIME) == 0


def test_stalled_disk():
    stall = Fault("stall", "/db/log/")
    server = Server(launcher=stall.launcher)
    db = server.connect()
    saved, part = make_objects(db, 2)
    stall.begin()
    repeat(write, db, part, b"1")
    assert within(HANG_TIME, lambda: "the log's disk has stopped" in server.health())
    server.process.terminate()
    assert server.process.wait(85) == 18
    assert "gave up waiting" in server.log()
    stall.end()
    server.start()
    assert read(server.connect(), saved) == b"0"
