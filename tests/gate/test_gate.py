"""The gate keeps timed jobs apart from the rest, and judges tests as CTest does."""

import contextlib
import io
import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

from scheduler import Company, Ending, Job, Scheduler
from stages import Build, Gate, Script, gist

CPUS = sorted(os.sched_getaffinity(0))[:2]
SHOW_CPUS = "/usr/bin/python3 -c 'import os; print(sorted(os.sched_getaffinity(0)))'"


def until(file):
    return f"until [ -e {file} ]; do sleep 0.01; done"


class InAFolder(unittest.TestCase):
    def setUp(self):
        self.enterContext(contextlib.chdir(self.enterContext(tempfile.TemporaryDirectory())))


@unittest.skipIf(len(CPUS) < 2, "it needs two CPUs")
class Scheduling(InAFolder):
    def setUp(self):
        super().setUp()
        self.scheduler, self.endings = Scheduler(CPUS, fewest_to_split=2), {}

    def add(self, name, script, company=None, then=lambda: None, **options):
        def on_end(ending):
            self.endings[name] = ending
            Path(f"{name}.ended").touch()
            then()

        self.scheduler.add([Job(["sh", "-c", script], on_end, company, **options)])

    def cpus_of(self, name):
        return self.endings[name].output.splitlines()

    def test_cpus_pass_between_the_sides(self):
        def add_timed():
            self.add("timed", f"{SHOW_CPUS}; touch began; {until('seen')}", Company.RELEASE)

        steps = [SHOW_CPUS, "touch ready", until("began"), SHOW_CPUS, "touch seen"]
        steps += [until("timed.ended"), f'until [ "$({SHOW_CPUS})" = "{CPUS}" ]; do :; done']
        self.add("build", until("ready"), then=add_timed)
        self.add("long build", f"({'; '.join(steps)}) & wait", timeout=300)
        self.scheduler.run()
        self.assertEqual(self.cpus_of("long build"), [str(CPUS), str(CPUS[:1])])
        self.assertEqual(self.endings["long build"].code, 0)
        self.assertEqual(self.cpus_of("timed"), [str(CPUS[1:])])

    def test_a_small_machine_takes_turns(self):
        self.scheduler = Scheduler(CPUS)
        self.add("timed", f"test -e build.ended && {SHOW_CPUS}", Company.RELEASE)
        self.add("build", SHOW_CPUS)
        self.scheduler.run()
        self.assertEqual([self.cpus_of("build"), self.cpus_of("timed")], [[str(CPUS)]] * 2)

    def test_companies_never_mix_and_the_longest_start_first(self):
        self.add("member", "test -e long.ended -a -e short.ended", Company.CLUSTER, cost=100)
        self.add("short", "test -e long.ended", Company.RELEASE, cost=1)
        self.add("long", "true", Company.RELEASE, cost=2, cpus=2)
        self.scheduler.run()
        self.assertEqual([ending.code for ending in self.endings.values()], [0, 0, 0])

    def test_a_job_that_hangs_is_ended(self):
        self.add("hung", "sleep 1000", timeout=0)
        self.scheduler.run()
        self.assertIsNone(self.endings["hung"].code)
        self.assertIn("Stacks of process", self.endings["hung"].output)

    def test_the_summary_keeps_the_last_words_of_a_hung_job_and_its_own_stacks(self):
        stacks = "Stacks of process 1\n  own\nStacks of process 2\n" + "  server\n" * 100
        summary = gist(Ending(None, "noise\n" * 100 + "last\n" + stacks, 0, 0, 0, stacks))
        self.assertIn("last\nStacks of process 1\n  own\n", summary)


class Verdicts(InAFolder):
    TESTS = (
        ("passes", "true", ""),
        ("fails", "false", ""),
        ("crashes", "kill -KILL $$", ""),
        ("skips", "exit 77", "SKIP_RETURN_CODE 77"),
        ("may_not_skip", "exit 77", ""),
        ("says_skipped", "echo SKIPPED", "SKIP_REGULAR_EXPRESSION SKIP+ED"),
        ("says_right", "echo right; false", "PASS_REGULAR_EXPRESSION right"),
        ("says_wrong", "echo wrong", "PASS_REGULAR_EXPRESSION right"),
        ("has_environment", "test $A = b=c", "ENVIRONMENT A=b=c"),
        ("has_folder", "test $(pwd) = /", "WORKING_DIRECTORY /"),
    )

    def run_gate(self, *stages):
        gate = Gate(Scheduler(CPUS), "", {})
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            gate.run(stages)
            return gate.summarize(), printed.getvalue()

    def build_of(self, tests):
        Path("build").mkdir()
        with Path("build/CTestTestfile.cmake").open("w") as file:
            for name, script, properties in tests:
                print(f"add_test({name} /bin/sh -c [[{script}]])", file=file)
                print(f"set_tests_properties({name} PROPERTIES COST 1 {properties})", file=file)
        build = Build("release")
        build.command = "true"
        return build

    def test_the_same_tests_fail_as_under_ctest(self):
        failed, printed = self.run_gate(self.build_of(self.TESTS))
        ctest = subprocess.run("ctest", cwd="build", capture_output=True, text=True, check=False)
        expected = re.findall(r"\d+ - (\w+)", ctest.stdout.partition("tests FAILED:")[2])
        self.assertCountEqual(re.findall(r"/(\w+)", failed), expected)
        self.assertIn("\n4 passed, 4 failed, 2 skipped\n", printed)

    def test_a_property_that_it_would_ignore_fails(self):
        failed, _ = self.run_gate(self.build_of([("inverted", "true", "WILL_FAIL ON")]))
        self.assertEqual(failed, "release list of tests")

    def test_a_stage_that_waited_keeps_its_place(self):
        first = Script("first", "true", cpus=2)
        second = Script("second", "touch built", cpus=2, after=[first])
        failed, _ = self.run_gate(first, second, Script("third", "test -e built", cpus=2))
        self.assertEqual(failed, "")

    def test_a_failed_stage_stops_only_what_needs_it(self):
        build = Script("build", "false")
        failed, printed = self.run_gate(
            build, Script("demo", "true", after=[build]), Script("lint", "true")
        )
        self.assertEqual(failed, "build, demo")
        self.assertIn("lint passed", printed)
