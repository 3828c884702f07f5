"""A member is reached even if its name also leads to another machine with the same ports."""

import os
import socket
import time
from pathlib import Path

from machines import PORT, Cluster, Machine, shell

from harness import background, prepare_machine, skip_without, within


def keep_a_queue_to(machine):
    """Of some tens of milliseconds, since a sender waits once its buffer is full."""
    sender = socket.socket(type=socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 50_000)
    while True:
        sender.sendto(bytes(1000), (machine.host, PORT))


def test_that_answers_first():
    cluster = Cluster(wired=True)
    skip_without("PRIVATE_MOUNTS" in os.environ, "mounts of its own")
    member, stranger = cluster.machines[1], Machine(4, "192.0.2.4")
    member.address = f"db2:{PORT}"
    Path("hosts").write_text(f"{member.host} db2\n")
    prepare_machine("mount", "--bind", "hosts", "/etc/hosts")
    cluster.form()
    stranger.plug_in()
    stranger.enter("init")
    stranger.start()
    Path("hosts").write_text(f"{member.host} db2\n{stranger.host} db2\n")
    shell(f"tc qdisc add dev {member.name} root tbf rate 8mbit burst 1600 limit 1000000")
    background(keep_a_queue_to, member)
    time.sleep(4)  # For the others to look its name up again.
    member.stop()
    member.start()
    assert within(25, lambda: cluster.status().get("can_lose_one")), cluster.status()["problems"]
