"""An account can be revoked while the server waits for its archive."""

import subprocess
import time
from pathlib import Path

from harness import BIN, cli
from operating import archived


def test_that_is_not_mounted():
    server = archived()
    server.account("leaver", "read-write")
    server.stop()
    Path("archive").rename("unmounted")
    serve = BIN / "strake", "serve", server.folder, "--listen", server.address, *server.flags
    subprocess.Popen(serve)
    time.sleep(3)
    done = cli("user", "revoke", server.folder, "leaver")
    assert done.returncode == 0, done.stderr
