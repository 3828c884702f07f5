"""A command that is started without its standard streams gives their numbers to no file."""

import os
import subprocess

from harness import BIN, HANG_TIME, Server, attempt, succeed


def without(streams, *arguments):
    return ["sh", "-c", f'exec "$@" {streams}', "sh", BIN / "strake", *arguments]


def test_a_servers_log_goes_into_none_of_its_files():
    server = Server()
    server.stop()
    serve = ["serve", server.folder, "--listen", server.address, "--memory", server.memory]
    server.process = subprocess.Popen(without("<&- >&- 2>&-", *serve))
    succeed(server.cli("put", "part", "--timeout", HANG_TIME, input="steel"))
    for number in range(3):
        assert os.readlink(f"/proc/{server.process.pid}/fd/{number}") == os.devnull


def test_a_closed_stream_does_not_pass_for_an_empty_one():
    server = Server()
    succeed(server.cli("put", "part", input="steel"))
    assert attempt(*without(">&-", "get", "part", "--url", server.url)).returncode != 0
    assert attempt(*without("<&-", "put", "part", "--url", server.url)).returncode != 0
    assert succeed(server.cli("get", "part")) == "steel"
