"""A restarted member comes back even if each lookup of a name takes 5 s."""

import os
import socket
from pathlib import Path

from machines import PORT, Cluster

from harness import prepare_machine, skip_without, within


def test_a_silent_name_server():
    cluster = Cluster(wired=True)
    skip_without("PRIVATE_MOUNTS" in os.environ, "mounts of its own")
    silent = socket.socket(type=socket.SOCK_DGRAM)
    silent.bind(("192.0.2.100", 53))  # On the test's own bridge.
    for name, text in {
        "hosts": "".join(f"{machine.host} {machine.name}\n" for machine in cluster.machines),
        "resolv.conf": "nameserver 192.0.2.100\nsearch .\noptions attempts:1\n",
        "nsswitch.conf": "hosts: files\n",
    }.items():
        Path(name).write_text(text)
        prepare_machine("mount", "--bind", name, f"/etc/{name}")
    for machine in cluster.machines:
        machine.address = f"{machine.name}:{PORT}"
    primary, standby, _ = cluster.form().roles()
    standby.stop()
    Path("nsswitch.conf").write_text("hosts: dns files\n")
    before, whole = len(primary.log()), "in sync: server-1, server-2, server-3"
    standby.start()
    assert within(60, lambda: whole in primary.log()[before:]), "it stayed out for a minute"
