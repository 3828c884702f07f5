"""run.py MODULE CASE: runs one test of the suite $STRAKE_SUITE, and prints its verdict.

The test gets a process group, a folder and, where the system allows, mounts of its own. All are
gone when this ends. It exits with 0 if the test passed, SKIPPED if it cannot run here, or else 1.
A test of the suite Known exits with SKIPPED instead of 1, so that it cannot fail a build.
"""

import contextlib
import importlib
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import unittest
from pathlib import Path

SKIPPED = 77
SUITE = os.environ.get("STRAKE_SUITE", "Known")
# A known bug may well hang. A test that must pass gets nearly as long as ctest gives any other.
MOST_SECONDS = 120 if SUITE == "Known" else 540
MOST_RESIDENT = 4 << 30
STACKS = Path(__file__).resolve().parents[2] / "scripts/stacks"

# A verdict is one of these, and then its reason.
PASSED = "passed"
CANNOT_RUN = "cannot run here"  # The machine lacks something, such as mounts or a tool.
FAILED = "expected failure" if SUITE == "Known" else "FAILED"  # An assertion, or Strake's error.
BROKEN = "BROKEN"  # The test or its harness went wrong, so it shows nothing.
CRASHED = "CRASHED"
HUNG = "HUNG"
OUT_OF_MEMORY = "OUT OF MEMORY"


def kind_of(error):
    """The verdict on a test that raised this."""
    if isinstance(error, unittest.SkipTest):
        return CANNOT_RUN
    if isinstance(error, subprocess.TimeoutExpired):
        return HUNG
    from_strake = type(error).__module__.partition(".")[0] == "strake"
    return FAILED if from_strake or isinstance(error, AssertionError) else BROKEN


def run_case(module, case, verdict_file):
    """Runs in the test's own process."""
    try:
        getattr(importlib.import_module(module), f"test_{case}")()
        verdict = PASSED
    except BaseException as error:
        if harness := sys.modules.get("harness"):
            with contextlib.suppress(OSError):
                harness.show_ended_servers()
        traceback.print_exc()
        verdict = f"{kind_of(error)}: {type(error).__name__}: {error}"
        if SUITE != "Known" and kind_of(error) != CANNOT_RUN:  # The servers die with this process.
            Path(verdict_file).with_name("stacks").write_text(stacks_of_servers(os.getpgid(0)))
    Path(verdict_file).write_text(" ".join(verdict.split())[:400])
    os._exit(0)  # Threads of the test may be stuck.


def private_mounts():
    """The words that run a command with mounts of its own, or none if that is not allowed."""
    words = ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
    allowed = subprocess.run([*words, "true"], capture_output=True, check=False).returncode == 0
    return ["env", "PRIVATE_MOUNTS=1", *words] if allowed else []


def living(group):
    """The name and resident bytes of each process of the group that has not ended, by its id."""
    found = {}
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            if os.getpgid(int(process)) != group:
                continue
            name, _, rest = Path("/proc", process, "stat").read_text().rpartition(")")
            fields = rest.split()
            if fields[0] != "Z":
                resident = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
                found[process] = name.partition("(")[2], resident
    return found


def stacks_of_servers(group):
    servers = [process for process, (name, _) in living(group).items() if name == "strake"]
    done = subprocess.run(
        [sys.executable, STACKS, *servers], capture_output=True, text=True, check=False
    )
    return done.stdout + done.stderr


def watch(test):
    """Waits for the test's process, but does not reap it. Gives a verdict at a broken bound."""
    deadline = time.monotonic() + MOST_SECONDS
    while not os.waitid(os.P_PID, test.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        if time.monotonic() > deadline:
            return f"{HUNG}: it had not ended after {MOST_SECONDS} s"
        if sum(size for _, size in living(test.pid).values()) > MOST_RESIDENT:
            return f"{OUT_OF_MEMORY}: it took over {MOST_RESIDENT >> 30} GiB"
        time.sleep(0.25)
    return None


def end(test):
    os.killpg(test.pid, signal.SIGKILL)
    deadline = time.monotonic() + 10
    while living(test.pid) and time.monotonic() < deadline:
        time.sleep(0.05)
    test.poll()


def supervise(module, case):
    with tempfile.TemporaryDirectory(prefix="strake-known-", ignore_cleanup_errors=True) as folder:
        verdict, output, stacks = (Path(folder, name) for name in ("verdict", "output", "stacks"))
        child = [sys.executable, "-u", Path(__file__).resolve(), module, case, verdict]
        # Not a pipe, which a process that outlived the test would keep open.
        with output.open("w") as file:
            test = subprocess.Popen(
                [*private_mounts(), *child],
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                cwd=folder,
                env={**os.environ, "TMPDIR": folder, "STRAKE_ANCHORS": f"{folder}/anchors"},
                start_new_session=True,
            )
        try:
            stopped = watch(test)
            if stopped:
                stacks.write_text(stacks_of_servers(test.pid))
        finally:
            end(test)
        if stacks.exists():
            print(stacks.read_text())
        print(output.read_text(errors="replace")[-8000:])
        if verdict.exists():
            return verdict.read_text()
        return stopped or f"{CRASHED}: its process ended with {test.returncode}"


def main(module, case):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        verdict = supervise(module, case)
    except Exception as error:
        verdict = f"{BROKEN}: {error!r}"
    print(f"{SUITE}.{module}.{case}: {verdict}")
    if verdict == PASSED:
        return 0
    return SKIPPED if SUITE == "Known" or verdict.startswith(CANNOT_RUN) else 1


if __name__ == "__main__":
    if len(sys.argv) == 4:
        run_case(*sys.argv[1:])
    sys.exit(main(*sys.argv[1:]))
