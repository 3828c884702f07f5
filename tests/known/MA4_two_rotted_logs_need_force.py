"""After a power cut, a sound member mends the logs of the other two."""

from machines import Cluster

from harness import require


def test_at_different_places():
    cluster = Cluster().form()
    for number in range(8):
        cluster.put(f"part-{number}", f"the value {number}.")
    cluster.await_same_commit()
    for machine in reversed(cluster.machines):
        machine.stop()
    for number, machine in enumerate(cluster.machines[1:], 1):
        with min(machine.folder.glob("log/segment-*")).open("r+b") as log:
            offset = log.read().find(f"the value {2 * number}.".encode())
            require(offset >= 0, "the commit to be in the log")
            log.seek(offset - offset % 4096)
            log.write(b"\1" * 8192)
    for machine in cluster.machines:
        machine.start()
    assert cluster.cli("get", "part-7", timeout=15).returncode == 0, cluster.status()["problems"]
