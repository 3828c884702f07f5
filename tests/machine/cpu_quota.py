"""A server with a quota of one CPU starts no more threads than one that is confined to two."""

import os
from pathlib import Path

from harness import Server, mount, skip_without


def threads_of(server):
    return len(os.listdir(f"/proc/{server.process.pid}/task"))


def test_threads():
    cpus = sorted(os.sched_getaffinity(0))
    skip_without(len(cpus) >= 8, "8 CPUs")
    confined = threads_of(Server(launcher=("taskset", "-c", f"{cpus[0]},{cpus[1]}")))
    # A mock of both versions of control groups, which only this test's processes see.
    groups = mount("/sys/fs/cgroup", "-t", "tmpfs", "groups")
    Path(groups, "cpu").mkdir()
    Path(groups, "cpu.max").write_text("100000 100000\n")
    for name in "cpu.cfs_quota_us", "cpu.cfs_period_us":
        Path(groups, "cpu", name).write_text("100000\n")
    rationed = threads_of(Server())
    assert rationed <= confined, f"{rationed} threads under the quota, and {confined} on two CPUs"
