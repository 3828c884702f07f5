"""A member is reached even if its name first leads to several addresses that are silent."""

import os
import time
from pathlib import Path

from machines import PORT, Cluster, shell

from harness import prepare_machine, skip_without, within


def restart_behind(count):
    cluster = Cluster(wired=True)
    skip_without("PRIVATE_MOUNTS" in os.environ, "mounts of its own")
    member = cluster.machines[1]
    member.address = f"db2:{PORT}"
    # All in one range, so that the resolver keeps their order.
    *silent, own = (f"192.0.2.{200 + number}" for number in range(count + 1))
    shell(f"ip addr add {own}/24 dev eth0", member)
    Path("hosts").write_text(f"{own} db2\n")
    prepare_machine("mount", "--bind", "hosts", "/etc/hosts")
    cluster.form()
    cluster.url = cluster.url.replace("db2:", f"{own}:")
    Path("hosts").write_text("".join(f"{host} db2\n" for host in [*silent, own]))
    time.sleep(4)  # For the others to look its name up again.
    member.stop()
    member.start()
    assert within(25, lambda: cluster.status().get("can_lose_one")), cluster.status()["problems"]


def test_eight_of_them():
    restart_behind(8)
