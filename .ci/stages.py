"""Turns stages into jobs, and reports how each stage went."""

import collections
import functools
import re
import subprocess
import time
from dataclasses import dataclass, field

import ctest
from ctest import FAILED, PASSED, SKIPPED
from scheduler import Company, Job

WHOLE_SIDE = 1 << 20  # CPUs.
DEARER_THAN_ANY_TEST = 1 << 20  # Seconds.


@dataclass(eq=False)
class Script:
    """A stage that is one command. Without a company it computes, on $JOBS CPUs."""

    name: str
    command: str
    company: Company | None = None
    cpus: int | None = None
    after: list = field(default_factory=list)  # Stages without a company, which it needs.
    environment: dict[str, str] = field(default_factory=dict)


class Build(Script):
    """A build, and then the stages of its tests."""

    def __init__(self, kind, sanitize="", only_simulated=False):
        command = "scripts/test --show-only --quiet"
        super().__init__(f"{kind} build", command, environment={"SANITIZE": sanitize})
        self.kind, self.sanitize, self.only_simulated = kind, sanitize, only_simulated
        self.folder = f"build-{kind}" if sanitize else "build"

    def place(self, test):
        """The test's stage, its company and its CPUs. None if this build does not run it."""
        cpus = test.properties.get("PROCESSORS", 1)
        if "simulated" in test.labels:
            return f"{self.kind} simulated tests", None, cpus
        if self.only_simulated:
            return None
        if "compiles" in test.labels:
            return f"{self.kind} tests that compile", None, cpus
        if "known" in test.labels:
            return f"{self.kind} known bugs", Company.KNOWN_BUGS, 1
        if "cluster" in test.labels and self.sanitize:
            return f"{self.kind} cluster tests", Company.SANITIZED_CLUSTER, WHOLE_SIDE
        if "cluster" in test.labels:
            return f"{self.kind} cluster tests", Company.CLUSTER, cpus
        return f"{self.kind} tests", Company.SANITIZED if self.sanitize else Company.RELEASE, cpus


@dataclass
class Tally:
    """How a stage has gone so far."""

    name: str
    of_tests: bool
    left: int = 0
    began: float = float("inf")
    ended: float = 0
    user: float = 0
    system: float = 0
    verdicts: collections.Counter = field(default_factory=collections.Counter)
    notes: list[str] = field(default_factory=list)
    known: collections.Counter = field(default_factory=collections.Counter)  # By run.py's verdict.

    def __str__(self):
        text = (
            f"== {self.name} {FAILED if self.verdicts[FAILED] else PASSED} in "
            f"{max(self.ended - self.began, 0):.0f} s, CPU {self.user:.0f} + {self.system:.0f} s, "
            f"at {self.ended:.0f} s"
        )
        if self.known:
            kinds = "".join(f"; {kind}: {count}" for kind, count in sorted(self.known.items()))
            return f"{text}\n     Known bugs: {self.known.total()} tests{kinds}"
        return f"{text}\n     Tests: {totals(self.verdicts)}" if self.of_tests else text


def totals(verdicts):
    return f"{verdicts[PASSED]} passed, {verdicts[FAILED]} failed, {verdicts[SKIPPED]} skipped"


def last_lines(text, count):
    return "\n".join(line[:300] for line in text.splitlines()[-count:])


def gist(ending):
    """The last lines of a failed job. Of one that hung, its last words and then its stacks."""
    if not ending.stacks:
        return last_lines(ending.output, 25)
    said = last_lines(ending.output.removesuffix(ending.stacks), 10)
    return "\n".join([said, *ending.stacks.splitlines()[:40]])


class Gate:
    def __init__(self, scheduler, only, times):
        self.scheduler, self.only, self.times = scheduler, re.compile(only), times
        self.began = time.monotonic()
        self.stages, self.waiting, self.passed = [], [], set()
        self.tallies, self.failures = {}, []

    def choose(self, stages):
        """Those that the pattern asks for, and what they need. It names a build by its kind."""
        asked = [
            stage
            for stage in stages
            if self.only.search(f"{stage.name}/")
            or (isinstance(stage, Build) and stage.kind in self.only.pattern)
        ]
        return [s for s in stages if s in asked or any(s in other.after for other in asked)]

    def run(self, stages):
        self.stages, self.waiting = stages, list(stages)
        self.queue_ready_stages()
        self.scheduler.run()
        for stage in self.waiting:
            self.fail(stage.name, "It did not run, since a stage that it needs failed.")

    def fail(self, name, why):
        self.tallies[name] = Tally(name, of_tests=False, ended=time.monotonic() - self.began)
        self.tallies[name].verdicts[FAILED] += 1
        self.failures.append((name, why))

    def queue_ready_stages(self):
        for stage in [stage for stage in self.waiting if self.passed.issuperset(stage.after)]:
            self.waiting.remove(stage)
            self.tallies[stage.name] = Tally(stage.name, of_tests=False, left=1)
            on_end = functools.partial(self.on_script_end, stage)
            job = Job(stage.command.split(), on_end, stage.company, stage.cpus)
            job.cost = DEARER_THAN_ANY_TEST - self.stages.index(stage)
            job.environment = stage.environment
            if stage.company:
                job.timeout = 1500
            self.scheduler.add([job])

    def on_script_end(self, stage, ending):
        print(
            f"\n== Output of {stage.name}\n{last_lines(ending.output, 2000 if ending.code else 40)}"
        )
        self.note(
            self.tallies[stage.name], stage.name, PASSED if ending.code == 0 else FAILED, ending
        )
        if ending.code != 0:
            return
        self.passed.add(stage)
        self.queue_ready_stages()
        if isinstance(stage, Build):
            try:
                self.queue_tests(stage)
            except (ValueError, subprocess.CalledProcessError) as error:
                self.fail(f"{stage.kind} list of tests", str(error))

    def queue_tests(self, build):
        jobs = []
        for test in ctest.tests_in(build.folder):
            stage, company, cpus = build.place(test) or (None, None, None)
            key = f"{stage}/{test.name}"
            if stage is None or not self.only.search(key):
                continue
            tally = self.tallies.setdefault(stage, Tally(stage, of_tests=True))
            tally.left += 1
            # Those that compile end with a real server, so the others that compute give way.
            nice = ["nice"] if "simulated" in test.labels else []
            job = Job(
                [*nice, *test.command],
                functools.partial(self.on_test_end, tally, key, test),
                company,
                cpus,
                cost=self.times.get(key, test.properties.get("COST", 0)),
                timeout=test.properties.get("TIMEOUT", 1500 if build.sanitize else 600),
                folder=test.properties.get("WORKING_DIRECTORY", build.folder),
                environment=test.environment,
            )
            jobs.append(job)
        if not jobs and not self.only.pattern:
            raise ValueError(f"{build.folder} has no tests")
        self.scheduler.add(jobs)

    def on_test_end(self, tally, key, test, ending):
        self.times[key] = round(ending.seconds, 2)
        verdict = test.verdict(ending)
        said = re.findall(rf"^{re.escape(test.name)}: (([^:\n]*).*)$", ending.output, re.MULTILINE)
        line, kind = said[-1] if said else ("", verdict)
        if "known" in test.labels:
            tally.known[kind] += 1
        if "known" in test.labels or verdict == SKIPPED:
            tally.notes.append(f"{test.name}: {line or verdict}")
        if verdict == FAILED:
            print(f"\n== Output of {key}\n{last_lines(ending.output, 1000)}")
        self.note(tally, key, verdict, ending)

    def note(self, tally, name, verdict, ending):
        tally.ended = time.monotonic() - self.began
        tally.began = min(tally.began, tally.ended - ending.seconds)
        tally.user += ending.user
        tally.system += ending.system
        tally.verdicts[verdict] += 1
        tally.left -= 1
        if verdict == FAILED:
            how = "ran out of time" if ending.code is None else f"ended with {ending.code}"
            why = f"It {how} after {ending.seconds:.0f} s, at {tally.ended:.0f} s."
            print(f"{name} {FAILED}. {why}")
            self.failures.append((name, f"{gist(ending)}\n{why}"))
        if tally.left == 0:
            print("", *sorted(tally.notes), tally, sep="\n")

    def summarize(self):
        """Returns the names of what failed."""
        for name, why in self.failures[:20]:
            print(f"\n== What failed in {name}\n{why}")
        print("\n== Summary", *sorted(self.tallies.values(), key=lambda t: t.ended), sep="\n")
        tests = (t.verdicts for t in self.tallies.values() if t.of_tests and not t.known)
        print(totals(sum(tests, collections.Counter())))
        if not self.tallies:
            return "nothing matches $ONLY"
        return ", ".join(name for name, _ in self.failures)
