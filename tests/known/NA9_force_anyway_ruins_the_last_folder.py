"""`force --anyway` serves what is left of the last member, or leaves it a member."""

import time

from machines import Cluster

from harness import cli, require


def test_its_log_is_damaged(trigger=True):
    cluster = Cluster().form()
    for number in range(8):
        cluster.put(f"part-{number}", f"the value {number}.")
    cluster.await_same_commit()
    time.sleep(2)  # For the marks.
    for machine in cluster.machines:
        machine.kill()
    last = cluster.machines[1]
    with min(last.folder.glob("log/segment-*")).open("r+b") as log:
        offset = log.read().find(b"the value 7.")
        require(offset >= 0, "the commit to be in the log")
        log.seek(offset - offset % 4096)
        log.write(b"\1" * 8192)
    if not trigger:
        last.start()
        time.sleep(2)
        last.stop()
    forced = cli("cluster", "force", last.folder, "--anyway")
    if forced.returncode != 0:
        cli("adopt", last.folder, "--new-history")
        again = cli("cluster", "init", last.folder, "--address", last.address)
        is_member = (last.folder / "member").exists()
        assert is_member, f"it is no member now, and does not open: {again.stderr}"
        return
    last.start()
    assert cluster.get("part-6") == "the value 6."
