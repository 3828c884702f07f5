"""A clone of a member's machine, at another IP address, does not disturb the original."""

import os
import subprocess
from pathlib import Path

from machines import PORT, Cluster, Machine

from harness import BIN, attempt, prepare_machine, skip_without, succeed


def start_a_clone():
    cluster = Cluster(wired=True)
    original, clone = cluster.machines[2], Machine(4, "192.0.2.4")
    hosts = "".join(f"{machine.host} {machine.name}\n" for machine in cluster.machines)
    Path("hosts").write_text(hosts)
    Path("cloned-hosts").write_text(hosts.replace(original.host, "127.0.1.1"))  # As on Debian.
    skip_without("PRIVATE_MOUNTS" in os.environ, "mounts of its own")
    prepare_machine("mount", "--bind", "hosts", "/etc/hosts")
    for machine in cluster.machines:
        machine.address = f"{machine.name}:{PORT}"
    cluster.form()

    logged = len(original.log())
    clone.plug_in()
    succeed(attempt("cp", "-a", original.folder, clone.folder))
    boot = 'mount --bind cloned-hosts /etc/hosts; mount -t tmpfs run run; exec "$@"'
    launcher = *clone.launcher, "unshare", "--mount", "sh", "-ec", boot, "boot"
    subprocess.Popen([*launcher, BIN / "strake", "serve", clone.folder, "--memory", "256MiB"])
    return cluster, original, logged


def test_of_the_primary_is_reported():
    cluster, original, _ = start_a_clone()
    cluster.switch_over("--to", original.name)
    cluster.await_problem(f"a second machine runs a copy of the folder of {original.name}")


def test_whose_own_name_is_a_loopback_address():
    cluster, original, logged = start_a_clone()
    cluster.await_problem(f"a second machine runs a copy of the folder of {original.name}")
    assert "it has ended" not in original.log()[logged:]
    cluster.await_status(lambda status: status.get("can_lose_one"))
    cluster.machines[0].kill()
    cluster.put("part", "saved")
