"""Every wait of a stopping server is bounded."""

import contextlib
import os
import subprocess

from harness import BIN, cli, require, within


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
    assert within(15, lambda: server.poll() is not None), "it still runs 15 s after SIGTERM"
