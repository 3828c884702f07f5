"""`force` is refused while members of an earlier release serve."""

import json
import os
import signal
from pathlib import Path

from harness import HANG_TIME, attempt, cli, require, skip_without, succeed, within


def earlier(*arguments):
    return attempt(Path(os.environ["STRAKE_030"], "bin/strake"), "cluster", *arguments)


def status():
    return json.loads(succeed(earlier("status", "yard", "--json")))


def test_while_the_others_serve():
    skip_without("STRAKE_030" in os.environ, "release 0.3.0, with its prefix in STRAKE_030")
    for port in range(20000, 30000, 500):
        if (started := earlier("start", "yard", "--port", port)).returncode != 17:
            break
    try:
        succeed(started)
        require(within(HANG_TIME, lambda: status()["can_lose_one"]), "a whole cluster")
        os.kill(int(Path("yard/server-3.pid").read_text()), signal.SIGTERM)
        succeed(attempt("flock", "yard/server-3.pid", "true"))
        require(within(HANG_TIME, lambda: status()["primary"]), "a primary")
        forced = cli("cluster", "force", "yard/server-3")
        assert forced.returncode != 0, f"it was forced: {forced.stderr}"
    finally:
        earlier("stop", "yard")
