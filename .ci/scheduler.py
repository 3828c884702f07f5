"""Runs jobs on two sets of CPUs: one for those that keep real time, one for those that compute.

1. A timed job never shares a CPU with one that computes, and keeps the CPUs that it began with.
2. Timed jobs run only beside others of the same company.
3. A side with nothing to do gives its CPUs to the other. The computing side gives them back.
"""

import contextlib
import enum
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

FEWEST_CPUS_TO_SPLIT = 16  # With fewer, the two sides take turns. Some tests need eight.
STACKS = Path(__file__).resolve().parents[1] / "scripts/stacks"


class Company(enum.IntEnum):
    """The kinds of timed job, in the order in which they run."""

    RELEASE = enum.auto()
    CLUSTER = enum.auto()  # A member that is kept waiting for 200 ms counts as dead.
    SANITIZED = enum.auto()  # Several times slower, and so nearest to their limits.
    SANITIZED_CLUSTER = enum.auto()
    KNOWN_BUGS = enum.auto()  # They may hang, or take all the memory and disk that they can.


@dataclass
class Ending:
    code: int | None  # None if it ran out of time.
    output: str
    seconds: float
    user: float
    system: float
    stacks: str = ""  # If it ran out of time, the end of its output. Its own process comes first.


@dataclass(eq=False)
class Job:
    command: list[str]
    on_end: Callable[[Ending], None]
    company: Company | None = None  # None if it only computes.
    # How many CPUs it keeps busy. None for a build or the like, which runs $JOBS things at once.
    cpus: int | None = 1
    cost: float = 0  # The dearest start first.
    timeout: float = 3 * 3600
    folder: str = "."
    environment: dict[str, str] = field(default_factory=dict)


def usable_cpus():
    """Those of this process, or $JOBS of them. The threads of one core come together."""

    def core(cpu):
        with contextlib.suppress(OSError):
            topology = Path(f"/sys/devices/system/cpu/cpu{cpu}/topology")
            return [int((topology / n).read_text()) for n in ("physical_package_id", "core_id")]
        return []

    cpus = sorted(os.sched_getaffinity(0), key=lambda cpu: (core(cpu), cpu))
    return cpus[: int(os.environ.get("JOBS") or len(cpus))]


def family(roots):
    """These processes and all their descendants, parents first."""
    children = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            parent = int(Path("/proc", name, "stat").read_bytes().rpartition(b")")[2].split()[1])
            children.setdefault(parent, []).append(int(name))
    found = list(roots)
    for process in found:
        found += children.pop(process, [])
    return found


def confine(roots, cpus):
    """Moves whole families to those CPUs. It looks again, since a process may fork meanwhile."""
    for _ in range(10):
        moved = False
        for process in family(roots):
            with contextlib.suppress(OSError):
                for thread in map(int, os.listdir(f"/proc/{process}/task")):
                    if os.sched_getaffinity(thread) != set(cpus):
                        os.sched_setaffinity(thread, cpus)
                        moved = True
        if not moved:
            return


def kill(processes):
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, signal.SIGKILL)


class Run:
    """A job that has begun."""

    def __init__(self, job, cpus):
        self.job, self.began, self.timed_out = job, time.monotonic(), False
        self.stacks = ""
        # Not a pipe, which a process that outlived the job would keep open.
        self.output = tempfile.TemporaryFile("a+b", buffering=0)  # noqa: SIM115
        launcher = ["env", "--default-signal", f"--chdir={job.folder}"]
        launcher += ["taskset", "--cpu-list", ",".join(map(str, cpus))]
        self.process = subprocess.Popen(
            [*launcher, *job.command],
            env={**os.environ, "JOBS": str(len(cpus)), **job.environment},
            stdin=subprocess.DEVNULL,
            stdout=self.output,
            stderr=self.output,
        )

    def poll(self):
        """Its Ending, once it has ended."""
        ended, status, usage = os.wait4(self.process.pid, os.WNOHANG)
        seconds = time.monotonic() - self.began
        if not ended:
            if seconds > self.job.timeout and not self.timed_out:
                self.timed_out = True
                stuck = map(str, family([self.process.pid]))
                shown = subprocess.run([STACKS, *stuck], stdout=subprocess.PIPE, check=False)
                self.stacks = shown.stdout.decode(errors="replace")
                kill(family([self.process.pid]))
            return None
        self.process.returncode = os.waitstatus_to_exitcode(status)
        with self.output:
            self.output.seek(0)
            output = self.output.read().decode(errors="replace") + self.stacks
        code = None if self.timed_out else self.process.returncode
        return Ending(code, output, seconds, usage.ru_utime, usage.ru_stime, self.stacks)


class Side:
    def __init__(self):
        self.cpus, self.queue, self.runs = [], [], []

    def has_work(self):
        return bool(self.queue or self.runs)

    def pids(self):
        return [run.process.pid for run in self.runs]

    def width(self, job):
        # Two builds overlap, or one and some tests, so that the end of a build idles no CPU.
        return min(job.cpus or max(len(self.cpus) // 2, 1), len(self.cpus))

    def start_what_fits(self):
        while self.queue and self.cpus:
            job = self.queue[0]
            busy = sum(self.width(run.job) for run in self.runs)
            if busy + self.width(job) > len(self.cpus):
                return
            if any(run.job.company != job.company for run in self.runs):
                return
            self.runs.append(Run(self.queue.pop(0), self.cpus))


class Scheduler:
    def __init__(self, cpus, fewest_to_split=FEWEST_CPUS_TO_SPLIT):
        self.cpus, self.splits = cpus, len(cpus) >= fewest_to_split
        self.timed, self.computing = Side(), Side()

    def add(self, jobs):
        """Once run() has begun, only the end of a job that computes may add more."""
        for job in jobs:
            (self.timed if job.company else self.computing).queue.append(job)
        for side in self.timed, self.computing:
            side.queue.sort(key=lambda job: (job.company or 0, job.cpus is not None, -job.cost))

    def run(self):
        """Returns once every job has ended."""
        try:
            while self.timed.has_work() or self.computing.has_work():
                self.share_cpus()
                for side in self.timed, self.computing:
                    side.start_what_fits()
                time.sleep(0.005)
                for side in self.timed, self.computing:
                    for run in list(side.runs):
                        if ending := run.poll():
                            side.runs.remove(run)
                            run.job.on_end(ending)
        finally:
            kill(family(self.timed.pids() + self.computing.pids()))

    def share_cpus(self):
        if not self.computing.has_work():
            split = 0
        elif self.timed.has_work() and self.splits:
            split = len(self.cpus) // 2
        else:
            split = len(self.cpus)
        if self.computing.cpus != self.cpus[:split]:
            self.computing.cpus = self.cpus[:split]
            confine(self.computing.pids(), self.computing.cpus)
        assert not self.timed.runs or len(self.timed.cpus) <= len(self.cpus) - split, "rule 1"
        self.timed.cpus = self.cpus[split:]
