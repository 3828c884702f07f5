"""A cluster outlasts the removal of a $RUNTIME_DIRECTORY that only root could make again."""

import os
import shutil
import time
from pathlib import Path

from machines import Cluster

from harness import within


def remove_it(mode_of_parent):
    cluster = Cluster()
    (home := Path(os.environ["RUNTIME_DIRECTORY"], "user/1000")).mkdir(parents=True)
    os.environ["RUNTIME_DIRECTORY"] = str(home)
    for machine in cluster.machines:
        machine.launcher = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"]
    cluster.form()
    home.parent.chmod(mode_of_parent)
    shutil.rmtree(home)
    time.sleep(3)
    assert within(30, lambda: cluster.status().get("can_lose_one")), cluster.status()["problems"]


def test_as_logind_does_under_run():
    remove_it(0o555)
