"""A cluster mends the old versions of a damaged page too. Only a seed has shown that it may not."""

from harness import BIN, attempt


def test_seed():
    done = attempt(BIN / "strake-sim", 71909832, 1, "--cluster")
    assert done.returncode == 0, done.stdout + done.stderr
