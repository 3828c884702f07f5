"""Once their logs read again, members with whole disks need no new history."""

import subprocess
import time

from machines import Cluster

from harness import BIN, Fault, require


def test_at_a_start_after_a_power_cut(trigger=True):
    cluster = Cluster().form()
    for number in range(8):
        cluster.put(f"part-{number}", f"the-value-{number}." * 900)
    cluster.await_same_commit()
    time.sleep(2)  # For the marks.
    for machine in cluster.machines:
        machine.kill()
    others, text = cluster.machines[1:], "the-value-3."
    log = min(others[0].folder.glob("log/segment-*")).read_bytes()
    places = log.find(text.encode()), log.rfind(text.encode())
    require(places[0] >= 0, "the commit to be in the log")
    fault = Fault("bad-sectors", "/log/segment").begin(f"{at} {text}" for at in places if trigger)
    for machine in others:
        serve = [BIN / "strake", "serve", machine.folder, "--memory", "256MiB"]
        machine.process = subprocess.Popen([*fault.launcher, *serve])
    time.sleep(3)
    fault.end()
    for machine in cluster.machines:
        machine.kill()
        machine.start()
    assert cluster.cli("get", "part-7", timeout=15).returncode == 0, cluster.status()["problems"]
