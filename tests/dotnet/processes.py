"""Running the programs and servers."""

import os
import subprocess
import time

DIES_WITH_US = ("setpriv", "--pdeathsig", "KILL")
HANG_TIME = 180  # Only a hang takes this long.


def attempt(*command, **variables):
    """The exit code of a command, and all that it printed."""
    try:
        done = subprocess.run(
            [*DIES_WITH_US, *command],
            input=b"",
            env={**os.environ, **variables},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=HANG_TIME,
            check=False,
        )
        code, output = done.returncode, done.stdout
    except subprocess.TimeoutExpired as hang:
        code, output = "a hang", hang.output or b""
    return code, output.decode(errors="replace").replace("\r\n", "\n").strip()


def wait_until(condition):
    deadline = time.monotonic() + HANG_TIME
    while not (result := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.02)
    return result
