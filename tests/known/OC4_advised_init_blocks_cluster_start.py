"""Following the advice of `serve` does not keep a cluster on one machine from starting."""

import os

from machines import runtime_directory, take_own_network

from harness import cli, skip_without, succeed


def test_on_the_clusters_folder():
    os.environ["RUNTIME_DIRECTORY"] = str(runtime_directory())
    skip_without(take_own_network(), "a network of its own, for the usual ports")
    try:
        succeed(cli("cluster", "start", "yard", "--memory", "256MiB"))
        succeed(cli("cluster", "stop", "yard"))
        if "`strake init yard`" in cli("serve", "yard").stderr:
            cli("init", "yard")
        done = cli("cluster", "start", "yard")
        assert done.returncode == 0, done.stderr
    finally:
        cli("cluster", "stop", "yard")
