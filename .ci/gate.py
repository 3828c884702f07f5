"""The stages of .ci/run, which prepares the machine and then starts this."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from scheduler import Company, Scheduler, usable_cpus
from stages import Build, Gate, Script

BIN = {"STRAKE_BIN": str(Path("build/bin").resolve())}
OPTIMISED_BIN = {"STRAKE_BIN": str(Path("build-optimised/bin").resolve())}


def quick_stages():
    return [Build("release", only_simulated=True), Script("lint", "scripts/lint")]


def all_stages():
    """Those that compute start in this order. Those with a company keep real time."""
    release = Build("release")
    pythons = Script("Pythons' build", "scripts/test-pythons build")
    windows = Script(
        "Windows build", "scripts/test-windows build", after=[release], environment=BIN
    )

    optimised = Script("optimised build", "scripts/build-release build-optimised")

    def timed(name, command, company, cpus=1, after=()):
        return Script(name, command, company, cpus, after=[release, *after], environment=BIN)

    return [
        release,
        Build("address", sanitize="address,undefined"),
        pythons,
        windows,
        Build("thread", sanitize="thread"),
        Script("lint", "scripts/lint"),
        optimised,
        timed("demo", "scripts/demo", Company.RELEASE, cpus=4),
        timed("demo of a cluster", "scripts/demo --cluster", Company.CLUSTER, cpus=8),
        timed("Windows and .NET", "scripts/test-windows test", Company.CLUSTER, 4, [windows]),
        timed("oldest Python", "scripts/test-pythons oldest", Company.SANITIZED, after=[pythons]),
        Script(
            "newest Python, optimised server",
            "scripts/test-pythons newest",
            Company.SANITIZED,
            cpus=1,
            after=[release, pythons, optimised],
            environment=OPTIMISED_BIN,
        ),
    ]


def has_memory_to_spare():
    available = int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1])
    return available >> 20 >= 16  # GiB. The folders take a few, and the compilers need the rest.


@contextlib.contextmanager
def in_memory(folder):
    """Keeps a new folder on tmpfs, so that no test's force queues behind its writes."""
    folder.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "build", folder], check=False).returncode != 0:
        yield
        return
    yield
    # On the disk in the end, so that a test that failed can be run again.
    copy = Path(f"{folder}-copy")
    with contextlib.suppress(OSError, subprocess.CalledProcessError):
        subprocess.run(["cp", "--archive", "--no-target-directory", folder, copy], check=True)
        subprocess.run(["umount", "--lazy", folder], check=True)
        copy.replace(folder)
    shutil.rmtree(copy, ignore_errors=True)


@contextlib.contextmanager
def remembered_times():
    """How many seconds each job last took, in any checkout."""
    file, times = Path(os.environ["STRAKE_CACHE"], "times.json"), {}
    with contextlib.suppress(OSError, ValueError):
        times = json.loads(file.read_text())
    yield times
    with contextlib.suppress(OSError):
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(json.dumps(times))


def main(arguments):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.stdout.reconfigure(errors="replace")
    began, cpus = time.monotonic(), usable_cpus()
    stages = quick_stages() if "quick" in arguments else all_stages()
    with contextlib.ExitStack() as stack:
        gate = Gate(
            Scheduler(cpus), os.environ.get("ONLY", ""), stack.enter_context(remembered_times())
        )
        stages = gate.choose(stages)
        if "--may-mount" in arguments and has_memory_to_spare():
            for stage in stages:
                if isinstance(stage, Build) and not os.path.lexists(stage.folder):
                    stack.enter_context(in_memory(Path(stage.folder)))
        gate.run(stages)
    failed = gate.summarize()
    if failed:
        sys.exit(f"run: failed: {failed}")
    print(f"\n== All stages passed in {time.monotonic() - began:.0f} s")


if __name__ == "__main__":
    main(sys.argv[1:])
