"""`force` needs --anyway for a member that knows that its log has lost confirmed commits."""

import time

from machines import Cluster

from harness import cli, require


def test_once_it_has_been_started(trigger=True):
    cluster = Cluster().form()
    for number in range(8):
        cluster.put("part", f"the value {number}.")
    cluster.await_same_commit()
    time.sleep(2)  # For the marks.
    for machine in cluster.machines:
        machine.kill()
    member = cluster.machines[1]
    with min(member.folder.glob("log/segment-*")).open("r+b") as log:
        offset = log.read().find(b"the value 2.")
        require(offset >= 0, "the commit to be in the log")
        log.seek(offset - offset % 4096)
        log.write(b"\1" * 8192)
    if trigger:
        member.start()
        time.sleep(2)
        member.stop()
    if cli("cluster", "force", member.folder).returncode == 0:
        member.start()
        assert (found := cluster.get("part")) == "the value 7.", f"it went back to {found!r}"
