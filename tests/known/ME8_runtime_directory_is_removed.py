"""A cluster outlasts the removal of $RUNTIME_DIRECTORY itself."""

import os
import shutil
import time
from pathlib import Path

from machines import Cluster

from harness import within


def test_on_every_member():
    cluster = Cluster()
    (home := Path(os.environ["RUNTIME_DIRECTORY"], "login")).mkdir()
    os.environ["RUNTIME_DIRECTORY"] = str(home)
    cluster.form()
    shutil.rmtree(home)
    time.sleep(3)
    assert within(30, lambda: cluster.status().get("can_lose_one")), cluster.status()["problems"]
