"""How many threads a server starts, and on which CPUs."""

import os
from pathlib import Path

from harness import HANG_TIME, Fault, Server, mount, skip_without, succeed, within


def threads_of(server):
    return len(os.listdir(f"/proc/{server.process.pid}/task"))


def test_the_log_shares_its_cpu_only_with_the_reserve_worker():
    cpus = os.sched_getaffinity(0)
    skip_without(len(cpus) >= 8, "8 CPUs")
    mount("/sys/fs/cgroup", "-t", "tmpfs", "groups")  # No quota.
    server = Server()

    def threads():
        tasks = Path(f"/proc/{server.process.pid}/task").iterdir()
        return [
            ((task / "comm").read_text().strip(), os.sched_getaffinity(int(task.name)))
            for task in tasks
        ]

    def confined():
        return sorted(name for name, allowed in threads() if len(allowed) == 1)

    assert within(HANG_TIME, lambda: confined() == ["strake-log", "strake-net"]), confined()
    logs_cpu = dict(threads())["strake-log"]
    unusual = sorted(thread for thread in threads() if thread[1] != cpus - logs_cpu)
    assert unusual == [("strake-log", logs_cpu), ("strake-net", logs_cpu)]


def test_programs_that_may_not_ask_for_their_cpus():
    launcher = Fault("unknown-cpus").begin().launcher
    server = Server(launcher=launcher)
    succeed(server.cli("put", "frame", input="steel", launcher=launcher))
    assert succeed(server.cli("get", "frame", launcher=launcher)) == "steel"
    assert within(HANG_TIME, lambda: server.status()["threads"]["net"]["count"] == 2)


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
