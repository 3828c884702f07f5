#!/usr/bin/env python3
"""Shows that every rule is tested: takes each out of a copy of the source, and expects a failure.

The removals are in removals.toml. Exits with 1 if one goes unnoticed or no longer applies.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import tomllib

HERE = Path(__file__).resolve().parent
RULES = [f"S{n}" for n in range(1, 8)] + [f"N{n}" for n in range(1, 20)]
RULES += ["K1", "K2", "K3", "V1", "V2", "V3"] + [f"C{n}" for n in (4, 6, *range(9, 15))]


def without(removal, source):
    """The source with the rule removed. White space does not count in finding the place."""
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", removal["find"])))
    changed, places = re.subn(pattern, lambda _: removal.get("put", ""), source)
    if places != 1:
        sys.exit(f"{removal['file']} has {places} places for {removal['rule']}: {removal['find']}")
    return changed


def fails(*command):
    return subprocess.run(command, capture_output=True, check=False).returncode != 0


class Copy:
    """A scratch copy of the project, and its build."""

    def __init__(self, folder):
        self.source = Path(folder)
        shutil.copytree(
            HERE.parents[1],
            self.source,
            dirs_exist_ok=True,
            ignore=shutil.ignore_patterns(".git", "build*"),
        )
        self.cmake("-S", ".", "-B", "build", "-DSTRAKE_TESTS=ON", "-DCMAKE_CXX_FLAGS_RELEASE=-O1")

    def cmake(self, *arguments):
        done = subprocess.run(
            ["cmake", *arguments],
            cwd=self.source,
            text=True,
            check=False,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        if done.returncode != 0:
            sys.exit(done.stdout)

    def build(self):
        jobs = str(len(os.sched_getaffinity(0)))
        self.cmake("--build", "build", "-j", jobs, "--target", "rules_test", "strake-sim")

    def tests_fail(self, suite):
        tests = f"--gtest_filter={suite}.*:*/{suite}.*:{suite}/*"
        return fails(self.source / "build/bin/rules_test", tests)

    def seeds_fail(self, count):
        return fails(self.source / "build/bin/strake-sim", "0", str(count))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", default=RULES, help="such as S3 N7; by default, all")
    parser.add_argument("--seeds", type=int, help="also say whether this many seeds notice")
    parser.add_argument("--check", action="store_true", help="only see that each still applies")
    options = parser.parse_args()
    removals = tomllib.loads((HERE / "removals.toml").read_text())["removal"]
    removals = [removal for removal in removals if removal["rule"] in options.rules]
    if uncovered := set(options.rules) - {removal["rule"] for removal in removals}:
        sys.exit(f"no removal for {', '.join(sorted(uncovered))}")
    for removal in removals:
        without(removal, (HERE.parents[1] / removal["file"]).read_text())
    if options.check:
        return 0

    unnoticed = 0
    with tempfile.TemporaryDirectory() as folder:
        copy = Copy(folder)
        copy.build()
        if any(map(copy.tests_fail, options.rules)):
            sys.exit("the tests fail with every rule in place")
        for removal in removals:
            path = copy.source / removal["file"]
            original = path.read_text()
            path.write_text(without(removal, original))
            copy.build()
            caught = copy.tests_fail(removal["rule"])
            unnoticed += not caught
            verdict = "caught" if caught else "UNNOTICED"
            if options.seeds:
                verdict += ", seeds too" if copy.seeds_fail(options.seeds) else ", not by seeds"
            print(f"{removal['rule']:4}{verdict:24}{removal['what']}", flush=True)
            path.write_text(original)
    return 1 if unnoticed else 0


if __name__ == "__main__":
    sys.exit(main())
