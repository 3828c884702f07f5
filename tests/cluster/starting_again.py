"""A cluster on one machine starts again with its own data, whatever was done in between."""

import contextlib
import os
import shutil

from machines import runtime_directory, take_own_network

from harness import cli, skip_without, succeed


@contextlib.contextmanager
def cluster_in_yard():
    os.environ["RUNTIME_DIRECTORY"] = str(runtime_directory())
    skip_without(take_own_network(), "a network of its own, for the usual ports")
    try:
        succeed(cli("cluster", "start", "yard", "--memory", "256MiB"))
        yield
    finally:
        cli("cluster", "stop", "yard")


def test_after_init_on_its_folder():
    with cluster_in_yard():
        succeed(cli("cluster", "stop", "yard"))
        for command in ("serve", "init"):
            assert "`strake cluster start yard`" in cli(command, "yard").stderr
        succeed(cli("cluster", "start", "yard"))


def test_after_dissolving_onto_the_second():
    with cluster_in_yard():
        succeed(cli("put", "part", "--url", succeed(cli("url", "yard")), input="confirmed"))
        succeed(cli("cluster", "switchover", "yard", "--to", "server-2"))
        succeed(cli("cluster", "start", "yard"))  # Waits until it is whole again.
        succeed(cli("cluster", "dissolve", "yard/server-2"))
        succeed(cli("cluster", "stop", "yard"))
        succeed(cli("rekey", "yard/server-2"))
        for other in ("server-1", "server-3"):
            shutil.rmtree(f"yard/{other}")
        succeed(cli("cluster", "start", "yard"))
        assert succeed(cli("get", "part", "--url", succeed(cli("url", "yard")))) == "confirmed"
