"""A member runs `etcd --version` before it runs etcd."""

import os
import shutil
from pathlib import Path

from machines import Cluster


def test_a_check_that_is_killed_is_repeated():
    cluster = Cluster().form()
    member = cluster.primary()
    folder = Path("killed").resolve()
    folder.mkdir()
    (folder / "etcd").write_text(
        f"""#!/bin/sh
        if [ "$1" = --version ] && [ ! -e {folder}/once ]; then : >{folder}/once; kill -9 $$; fi
        exec {shutil.which("etcd")} "$@"
        """
    )
    (folder / "etcd").chmod(0o755)
    member.kill()
    member.launcher = [*member.launcher, "env", f"PATH={folder}:{os.environ['PATH']}"]
    member.start()
    cluster.await_whole()
    assert (folder / "once").exists()
