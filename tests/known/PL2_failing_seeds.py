"""Simulated clients get their work done. A change of schedule can hide these without a fix."""

from harness import BIN, attempt


def simulate(seed):
    run = attempt(BIN / "strake-sim", seed, 1)
    assert run.returncode == 0, run.stdout + run.stderr


def test_deadlock():
    simulate(95023762)


def test_progress():
    simulate(95007630)
