"""`cluster start` makes a local cluster whole again, whichever member was forced."""

import shutil

from harness import cli, succeed


def test_of_the_second_server(trigger=True):
    for port in range(23000, 24000, 50):
        if (started := cli("cluster", "start", "yard", "--port", port)).returncode != 17:
            break
    cli("cluster", "stop", "yard")
    succeed(started)
    forced, *others = (f"yard/server-{number}" for number in ("213" if trigger else "123"))
    succeed(cli("cluster", "force", forced))
    for folder in others:
        shutil.rmtree(folder)
    started = cli("cluster", "start", "yard")
    cli("cluster", "stop", "yard")
    assert started.returncode == 0, started.stderr
