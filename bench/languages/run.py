#!/usr/bin/python3
"""Times the same calls from C++, C, Python, C# and the command line, and checks every answer.

  bench/languages/build && bench/languages/run.py

It starts its own servers, once with a small input and once with one 100 times as large. A run
repeats one call for a moment and takes the median of the later half. The table has the slowest run.

Each language's program takes CALL URL SECONDS FILE AFTER LAST STANDBY CACHE_FOLDER, of which the
last two may be empty. AFTER is a position, and LAST the last commit after it. It repeats the call
for that long and at least twice, and prints the nanoseconds and the answer of each on a line.
"""

import argparse
import collections
import itertools
import json
import os
import random
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.insert(0, str(HERE.parent / "scripts"))
import servers  # noqa: E402

SIZES = (100, 10_000)
COMMAND = "strake"
WEIGHT = struct.Struct("<Q")


def output_of(command, **variables):
    words = [str(word) for word in command]
    environment = os.environ | variables
    done = subprocess.run(
        words, env=environment, capture_output=True, text=True, timeout=300, check=False
    )
    if done.returncode != 0:
        raise SystemExit(f"{' '.join(words[:2])} ended with {done.returncode}: {done.stderr}")
    return done.stdout


def expect(what, answer, right):
    if answer != right:
        raise SystemExit(f"{what} gave {answer}, and not {right}")


def load(db, name, count):
    """A new file of parts of about 100 bytes, which compress as a model's do, and their weight."""
    pick = random.Random(count).randrange
    weights = [pick(1, 10**6) for _ in range(count)]
    text = "IFCPLATE('frame {}',#{},'Plate, steel AH36',$,#{},({}.,{}.,0.),.NOTDEFINED.,$,$,.F.);"
    parts = [
        WEIGHT.pack(weight) + text.format(*(pick(n) for n in (200, 9999, 9999, 999, 99))).encode()
        for weight in weights
    ]

    def create(tx):
        file = tx.create_file(name)
        for part in parts:
            tx.create(file, part)
        return file

    return db.update(create), sum(weights)


class Bench:
    def __init__(self, options, connect):
        self.options, self.connect = options, connect
        programs = options.build / "languages"
        self.programs = {
            "C++": [programs / "calls-cpp"],
            "C": [programs / "calls-c"],
            "Python": [sys.executable, "-B", HERE / "calls.py"],
            "C#": [programs / "dotnet", programs / "Calls.dll"],
        }
        self.variables = {
            "LD_LIBRARY_PATH": str(options.build / "lib"),
            "PYTHONPATH": str(options.build / "python"),
            "DOTNET_SYSTEM_GLOBALIZATION_INVARIANT": "1",
            "DOTNET_TC_CallCountingDelayMs": "0",  # Or .NET would not optimize so short a run.
        }
        self.worst = collections.defaultdict(float)  # Seconds, by row, column and size.
        self.received = {}
        self.size = self.url = self.db = self.after = self.last = None

    def strake(self, *words):
        return output_of([self.options.build / "bin/strake", *words], STRAKE_URL=self.url).strip()

    def record(self, row, column, seconds):
        key = row, column, self.size
        self.worst[key] = max(self.worst[key], statistics.median(seconds[len(seconds) // 2 :]))

    def calls(self, row, call, file, right, *, url=None, standby="", cache=""):
        """Returns how many times the call was made."""
        made = 0
        for _, (language, program) in itertools.product(
            range(self.options.runs), self.programs.items()
        ):
            words = [call, url or self.url, self.options.seconds, file, self.after, self.last]
            lines = output_of([*program, *words, standby, cache], **self.variables).splitlines()
            times, answers = zip(*(map(int, line.split()) for line in lines), strict=True)
            expect(f"{row} in {language}", set(answers), {right})
            self.record(row, language, [each / 1e9 for each in times])
            made += len(times)
        return made

    def command(self, row, *words, answer, right, undo=()):
        for _ in range(self.options.runs):
            began = time.perf_counter()
            output = self.strake(*words)
            self.record(row, COMMAND, [time.perf_counter() - began])
            expect(f"strake {words[0]}", answer(output), right)
            if undo:
                self.strake(*undo)

    def weight_of(self, file, db=None):
        return (db or self.db).view(
            lambda view: sum(WEIGHT.unpack_from(part.bytes)[0] for part in view.scan(file))
        )

    def time_trail(self):
        file, _ = load(self.db, "totals", 1)
        [total] = self.db.view(lambda view: [part.id for part in view.scan(file)])
        self.after = self.db.position()
        first = int(self.after.split("-")[1])
        self.last = first + self.size
        since = sum(range(first + 1, self.last + 1))

        def add(count):
            with self.connect(self.url) as db:
                for _ in range(count):
                    db.update(lambda tx: tx.add(total, 0, 1))

        with ThreadPoolExecutor(20) as pool:
            list(pool.map(add, [self.size // 20] * 20))

        def listed(entries):
            return sum(entry["commit"] for entry in entries)

        self.calls("position", "position", file, self.last)
        self.calls(row := "history of n", "history", file, first + since)
        words = "history", "--id", total, "--json"
        self.command(row, *words, answer=lambda text: listed(json.loads(text)), right=first + since)
        self.calls(row := "n commits", "commits", file, since)
        words = "commits", "--after", self.after
        self.command(
            row, *words, answer=lambda text: listed(map(json.loads, text.splitlines())), right=since
        )
        self.calls("watch from n back", "watch", file, since)

    def time_edits(self, row, name, url):
        file, weight = load(self.db, name, self.size)
        self.strake("grant", "sub", "write", name)
        made = self.calls(row, "edit", file, self.size, url=url)
        expect(f"the weight after {row}", self.weight_of(file), weight + made * self.size)

    def time_parts(self, folder):
        limited = self.strake("user", "add", folder / "database", "sub", "--role", "limited")
        self.time_edits("edit n", "own", self.url)
        self.time_edits("edit n, limited", "let", limited)

        file, weight = load(self.db, "block", 10 * self.size)
        self.strake("grant", "sub", "read", "block")
        self.calls("read 10n, cached", "read", file, weight)
        self.calls("scan 10n, cached", "scan", file, weight)
        self.calls("open 10n", "open", file, weight)
        self.calls("open, limited", "open", file, weight, url=limited)
        relay = [self.options.build / "languages/relay", self.url]
        with subprocess.Popen(relay, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as link:
            far, cache = link.stdout.readline().decode().strip(), folder / "cache"
            for name, url, kept in (
                ("near", self.url, None),
                ("far", far, cache),
                ("again", far, cache),
            ):
                with self.connect(url, cache_folder=kept) as db:
                    expect(f"the weight, {name},", self.weight_of(file, db), weight)
                    self.received[name] = db.counters().bytes_received
            self.calls("open, far", "open", file, weight, url=far)
            self.calls("open, far, folder", "open", file, weight, url=far, cache=cache)

        self.calls(row := "expiring revision", "revision", file, 0)
        self.command(
            row,
            *("revision", "create", "issued", "--expires-after", "1h"),
            answer=lambda _: len(self.db.revisions()),
            right=1,
            undo=("revision", "drop", "issued"),
        )

    def time_administration(self):
        def create(tx):
            for number in range(self.size):
                tx.create(tx.create_file(f"zone {number}"), b"part")

        def zones(entries, field):
            return sum(entry.get(field, "").startswith("zone") for entry in entries)

        self.db.update(create)
        self.command(
            "ls of n files",
            *("ls", "--json"),
            answer=lambda text: zones(json.loads(text)["files"], "name"),
            right=self.size,
        )
        grants = self.size // 100
        for number in range(1, grants):
            self.strake("grant", "sub", "read", f"zone {number}")
        self.command(
            "grant n/100th",
            *("grant", "sub", "read", "zone 0"),
            answer=lambda _: zones(json.loads(self.strake("grants", "--json")), "file"),
            right=grants,
            undo=("ungrant", "sub", "read", "zone 0"),
        )

    def time_standby(self, folder):
        self.strake("cluster", "start", folder, "--port", self.options.port)
        try:
            self.url = self.strake("url", folder)
            with self.connect(self.url) as db:
                file, weight = load(db, "block", 10 * self.size)
            self.calls(row := "open, standby", "open", file, weight, standby="yes")
            self.command(
                row,
                *("dump", "--standby"),
                answer=lambda text: text.count('"type":"object"'),
                right=10 * self.size,
            )
        finally:
            self.strake("cluster", "stop", folder)

    def time_all(self, size):
        self.size = size
        with tempfile.TemporaryDirectory(dir=self.options.folder) as name:
            folder = Path(name)
            with servers.strake(self.options, folder) as server, self.connect(server.url) as db:
                self.url, self.db = server.url, db
                self.time_trail()
                self.time_parts(folder)
                self.time_administration()
            self.time_standby(folder / "cluster")

    def print_table(self):
        def figure(seconds):
            return f"{float(f'{seconds * 1e3:.3g}'):g}"

        def cell(row, column):
            if (row, column, SIZES[0]) not in self.worst:
                return ""
            return "/".join(figure(self.worst[row, column, size]) for size in SIZES)

        columns = [*self.programs, COMMAND]
        print(f"ms for n = {SIZES[0]:,} / {SIZES[1]:,}; slowest of {self.options.runs} runs")
        print("| |", " | ".join(columns), "|")
        print("|---" * (len(columns) + 1) + "|")
        for row in dict.fromkeys(row for row, _, _ in self.worst):
            print("|", row, "|", " | ".join(cell(row, column) for column in columns), "|")
        print("open: connect, scan a file of 10n parts, close. far: 30 ms, 50 Mbit/s.")
        print(
            "Its bytes: {near:,} near, {far:,} far, {again:,} with a folder.".format(
                **self.received
            )
        )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--folder", help="where the databases go, if not among temporary files")
    parser.add_argument("--port", default=27300, help="the first of the cluster's 15")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", default=0.2, help="how long a run repeats its call")
    parser.set_defaults(memory="2GiB", serve_options="", server_cores=None)
    options = parser.parse_args()
    options.build = options.build.resolve()
    sys.path.insert(0, str(options.build / "python"))
    import strake

    bench = Bench(options, strake.connect)
    for size in SIZES:
        bench.time_all(size)
    bench.print_table()


if __name__ == "__main__":
    main()
