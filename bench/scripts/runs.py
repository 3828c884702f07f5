"""Runs strake-bench against a server, for the scripts `suite`, `roofline` and `yardstick`."""

import contextlib
import json
import os
import pathlib
import random
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

from servers import PEERS, pinned

ROOT = pathlib.Path(__file__).resolve().parents[2]
SHARING_PROFILES = ("roam", "spatial", "keys", "tangle", "refit", "review", "reissue")
SERVER_CORES = 8
OTHER_SERIES = ["quiet_write", "thinker", "large_save", "far_view", "far_edit", "news"]
OTHER_SERIES += ["sleeper", "near_nap", "opening"]


def add_options(parser, repeats):
    add = parser.add_argument
    add("--build", type=pathlib.Path, default=ROOT / "build", help="the build folder")
    add("--server-cores", help="a list for taskset, such as 0-7")
    add("--client-cores")
    add("--objects", type=int, default=20_000_000)
    add("--clients", default="2000", help="a case may override this and the next two")
    add("--seconds", default="20")
    add("--warmup", help="by default 5, and 30 for roam")
    add("--repeats", type=int, default=repeats, help="each with a new seed, alike for every system")
    add("--seed", type=int, default=random.randrange(10**9), help="the first seed")
    add("--memory", default="8GiB", help="for `strake serve`")
    add("--serve-options", default="", help="more options for `strake serve`")
    add("--data", type=pathlib.Path, help="keeps the models for next time; by default they go")
    add("--out", type=pathlib.Path, help="appends each result here, as a line of JSON")
    add("--verbose", action="store_true", help="show each run's progress")


def share_cores(options):
    """Unless cores were given, gives the server 8, or half if there are fewer than 16."""
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    if not options.server_cores and not options.client_cores and len(cores) > 1:
        servers = min(SERVER_CORES, len(cores) // 2)
        options.server_cores = ",".join(cores[:servers])
        options.client_cores = ",".join(cores[servers:])


def within_limits(result):
    """The limits for headroom."""
    shares_areas = result["profile"] in SHARING_PROFILES
    return (
        result["failed"] == result["wrong_answers"] == 0
        and result["view"]["p99_ms"] <= (10 if shares_areas else 5)
        and result["edit"]["p99_ms"] <= 20
        # A silent client may delay others by a second. Its own waits are not judged.
        and (figure(result, "near_nap.p99_ms") or 0) <= 1000
    )


@contextlib.contextmanager
def data_folder(options):
    if options.data:
        yield options.data.resolve()
        return
    # Not in TMPDIR, which is often in memory, where forcing a log costs nothing.
    with tempfile.TemporaryDirectory(dir="/var/tmp", prefix="strake-") as folder:
        os.chmod(folder, 0o711)  # PostgreSQL runs under another account.
        yield pathlib.Path(folder)


def folder_for(options, system, data):
    folder = data / f"{system}-{options.objects}"
    folder.mkdir(parents=True, exist_ok=True)
    return folder


def figure(result, path):
    for key in path.split("."):
        result = result.get(key) if result else None
    return result


class NoResult(SystemExit):
    """strake-bench printed none, or ran out of time."""


class Bench:
    """Runs strake-bench against one server."""

    def __init__(self, options, system, server):
        self.options, self.system, self.server = options, system, server
        self.sound = True

    def call(self, *words, timeout=None):
        program = "strake-bench-peers" if self.system in PEERS else "strake-bench"
        command = [self.options.build / "bin" / program, *words]
        with (
            subprocess.Popen(
                pinned(self.options.client_cores, command),
                env=os.environ | {"STRAKE_URL": self.server.url},
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            ) as bench,
            ThreadPoolExecutor() as readers,
        ):
            out, said = readers.submit(bench.stdout.read), readers.submit(self.follow, bench.stderr)
            try:
                bench.wait(timeout)
            except subprocess.TimeoutExpired:
                raise NoResult(f"strake-bench {words[0]} did not end in {timeout:.0f} s") from None
            finally:
                bench.kill()  # Its own processes end with it.
        self.sound &= bench.returncode == 0
        if not out.result():
            raise NoResult(f"strake-bench {words[0]} gave no result\n{said.result()[-500:]}")
        return out.result()

    def follow(self, lines):
        """Returns all that strake-bench says as it runs."""
        said = []
        for line in lines:
            said.append(line)
            if self.options.verbose or line.startswith(("WRONG", "failed", "strake")):
                print(f"    {line}", end="", file=sys.stderr)
            if passed := re.match(r" *(\d+) s ", line):
                self.on_second(int(passed[1]))
        return "".join(said)

    def on_second(self, second):
        """That many of a run's measured seconds have passed."""

    def load(self, cases):
        for profile in sorted({shlex.split(case)[0] for case in cases}):
            said = self.call("load", profile, "--objects", self.options.objects)
            if said.startswith("loaded"):
                print(f"{self.system}, {profile}: {said}", end="")

    def run(self, case, seed, load=None, timeout=None):
        words = shlex.split(case)
        defaults = {"seed": seed, "load": load, "server-pid": self.server.pid}
        defaults |= {name: getattr(self.options, name) for name in ("clients", "seconds", "warmup")}
        if self.system in PEERS:
            defaults["processes"] = 1  # Each process has its own pools.
        for name, value in defaults.items():
            if value is not None and f"--{name}" not in words:
                words += [f"--{name}", value]
        result = json.loads(self.call("run", *words, "--json", timeout=timeout))
        failed = sum(
            figure(result, f"{name}.failed") or 0 for name in ["view", "edit", *OTHER_SERIES]
        )
        result |= {"system": self.system, "case": case, "failed": failed}
        self.keep(result)
        return result

    def keep(self, result):
        if self.options.out:
            with open(self.options.out, "a") as out:
                print(json.dumps(result), file=out)
