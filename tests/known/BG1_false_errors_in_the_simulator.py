"""The simulator's clients get no `Corrupt` for a sound page, and no `ClaimLost` without a cause."""

import subprocess

from harness import BIN


def passes(seed):
    done = subprocess.run([BIN / "strake-sim", seed], capture_output=True, text=True, check=False)
    assert done.returncode == 0, (done.stdout + done.stderr)[:1000]


def test_corrupt_after_scattered_read_errors():
    passes("200100020")
    passes("200064494")


def test_claim_lost_with_no_other_writer():
    passes("200032589")
