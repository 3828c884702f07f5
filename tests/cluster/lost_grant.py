"""A machine that reboots between `force` and its start goes on after `vouch`."""

from pathlib import Path

from machines import Cluster

from harness import cli, succeed


def test_its_grant_was_lost():
    cluster = Cluster().form()
    cluster.put("part", "saved")
    for machine in cluster.machines:
        machine.kill()
    last = cluster.machines[1]
    succeed(cli("cluster", "force", last.folder))
    member = (last.folder / "member").read_bytes()
    for grant in Path("/dev/shm").glob("strake-first-start-*"):
        if grant.name.split("-")[-1].encode() in member:
            grant.unlink()  # As a reboot does, or the end of a container.
    last.start()
    if cluster.refuses_to_serve():
        vouched = cluster.try_vouch()
        assert vouched.returncode == 0, vouched.stderr
    assert cluster.get("part") == "saved"
