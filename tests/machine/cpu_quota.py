"""How many threads a server starts, and on which CPUs."""

import os
from contextlib import suppress
from pathlib import Path

from harness import HANG_TIME, Server, mount, skip_without, within


def threads_of(server):
    return len(os.listdir(f"/proc/{server.process.pid}/task"))


def test_the_log_shares_its_cpu_only_with_a_spare_worker():
    cpus = os.sched_getaffinity(0)
    skip_without(len(cpus) >= 8, "8 CPUs")
    mount("/sys/fs/cgroup", "-t", "tmpfs", "groups")  # No quota.
    server = Server()

    def threads():
        for task in Path(f"/proc/{server.process.pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):  # It has just ended.
                yield (task / "comm").read_text().strip(), os.sched_getaffinity(int(task.name))

    def beside_the_log():
        found = list(threads())
        own = dict(found).get("strake-log", cpus)
        return sorted((name, len(some)) for name, some in found if some != cpus - own)

    assert within(HANG_TIME, lambda: beside_the_log() == [("strake-log", 1), ("strake-net", 1)])


def test_threads():
    """With a quota of one CPU, it starts no more than when it is confined to two."""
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
