"""`strake get` writes all of an object from one committed state."""

import subprocess

from harness import BIN, HANG_TIME, MIB, Server, succeed


def test_that_comes_while_its_reader_pauses():
    server = Server()
    patient = "--timeout", str(HANG_TIME)
    succeed(server.cli("put", "part", *patient, input="a" * 12 * MIB))
    command = [BIN / "strake", "get", "part", *patient, "--url", server.url]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as getting:
        first = getting.stdout.read(1)
        succeed(server.cli("put", "part", *patient, input="b" * 12 * MIB))
        assert (first + getting.stdout.read()).count(b"a") == 12 * MIB
    assert getting.returncode == 0
