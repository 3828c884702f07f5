"""A cluster on one machine is set up again from whichever server stayed, or says how."""

import os
import shutil

from machines import runtime_directory, take_own_network

from harness import cli, skip_without, succeed

SERVERS = {"server-1", "server-2", "server-3"}


def test_after_a_rekey():
    survivor = "server-2"
    os.environ["RUNTIME_DIRECTORY"] = str(runtime_directory())
    skip_without(take_own_network(), "a network of its own, for the usual ports")
    try:
        succeed(cli("cluster", "start", "yard", "--port", 7500, "--memory", "256MiB"))
        succeed(cli("put", "part", "--url", succeed(cli("url", "yard")), input="confirmed"))
        succeed(cli("cluster", "switchover", "yard", "--to", survivor))
        succeed(cli("cluster", "start", "yard"))  # Waits until it is whole again.
        succeed(cli("cluster", "dissolve", f"yard/{survivor}"))
        succeed(cli("cluster", "stop", "yard"))
        succeed(cli("rekey", f"yard/{survivor}"))
        for other in SERVERS - {survivor}:
            shutil.rmtree(f"yard/{other}")
        done = cli("cluster", "start", "yard")
        if "`strake init " in done.stderr:
            succeed(cli("init", "yard/server-1"))
            cli("cluster", "start", "yard", timeout=80)
        elif done.returncode != 0:
            assert survivor in done.stderr, done.stderr
            return
        found = cli("get", "part", "--url", succeed(cli("url", "yard")))
        assert found.stdout == "confirmed", found.stderr
    finally:
        cli("cluster", "stop", "yard")
