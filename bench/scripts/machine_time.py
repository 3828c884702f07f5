"""How the CPUs, the server's threads and the disk spent a run, as the kernel has counted."""

import collections
import contextlib
import os
import pathlib
import time

TICK = 1 / os.sysconf("SC_CLK_TCK")
# The columns of /proc/stat. Over loopback, a sender's kernel time includes the delivery.
STATES = ["computing"] * 2 + ["kernel"] + ["idle"] * 2 + ["kernel"] * 2 + ["stolen"]


def listed(cores):
    """The numbers in a list for taskset."""
    for part in cores.split(",") if cores else []:
        first, _, last = part.partition("-")
        yield from range(int(first), int(last or first) + 1)


def cpu_seconds(names):
    seconds = collections.Counter()
    for name, *ticks in map(str.split, pathlib.Path("/proc/stat").read_text().splitlines()):
        if name in names:
            for state, count in zip(STATES, ticks, strict=False):
                seconds[state] += int(count) * TICK
    return seconds


def thread_seconds(pid):
    """For each thread: its kind, and how long it has run and has waited for a CPU."""
    threads = {}
    for task in pathlib.Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):  # It has ended.
            running, runnable, _ = map(int, (task / "schedstat").read_text().split())
            kind = (task / "comm").read_text().strip().removeprefix("strake-")
            threads[task.name] = kind, running / 1e9, runnable / 1e9
    return threads


def disk_figures(folder):
    """Of the folder's disk, or none if it has no disk of its own."""
    device = os.stat(folder).st_dev
    stat = pathlib.Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not stat.exists():
        return {}
    fields = [int(field) for field in stat.read_text().split()]
    return {
        "read_mb": fields[2] * 512e-6,
        "written_mb": fields[6] * 512e-6,
        "busy": fields[9] / 1e3,
    }


class Reading:
    def __init__(self, options, server_pid):
        self.at = time.monotonic()
        self.stolen = cpu_seconds({"cpu"})["stolen"]
        self.cpus = {
            side: cpu_seconds({f"cpu{core}" for core in listed(cores)})
            for side, cores in (("server", options.server_cores), ("clients", options.client_cores))
        }
        self.threads = thread_seconds(server_pid)
        self.disk = disk_figures(options.data or "/var/tmp")

    def since(self, first):
        """Each figure for a second, so that times are counts of CPUs."""
        seconds = self.at - first.at
        threads = collections.defaultdict(collections.Counter)
        for thread, (kind, running, runnable) in self.threads.items():
            _, ran, waited = first.threads.get(thread, (kind, 0, 0))
            threads[kind].update(
                running=(running - ran) / seconds, runnable=(runnable - waited) / seconds
            )

        def rates(now, then):
            return {name: (now[name] - then[name]) / seconds for name in now}

        return {
            "stolen_cpus": (self.stolen - first.stolen) / seconds,
            "cpus": {side: rates(now, first.cpus[side]) for side, now in self.cpus.items()},
            "threads": threads,
            "disk": rates(self.disk, first.disk),
        }


def pairs(figures):
    return " ".join(
        f"{name} {value:.{2 if value < 10 else 0}f}"
        for name, value in figures.items()
        if value >= 0.005
    )


def describe_threads(machine):
    for state in ("running", "runnable"):
        kinds = {kind: times[state] for kind, times in machine["threads"].items()}
        yield f"threads {state}: {pairs(kinds)}"


def describe_time(result):
    """Lines on a run. Figures that round to zero are left out."""
    edits = result["edit_time"]
    lines = [f"edit ms, {name}: {pairs(edits[name]['ms'])}" for name in edits]
    lines[1] += f"; {edits['slowest_1']['reruns']:.2f} reruns each"
    if machine := result["machine"]:
        lines += [f"CPUs, {side}: {pairs(cpus)}" for side, cpus in machine["cpus"].items()]
        lines += describe_threads(machine)
        lines.append(f"disk, each second: {pairs(machine['disk'])}")
    return "\n".join(f"  {line}" for line in lines)
