"""A client does not crash if its link's first tick overtakes the thread that is connecting."""

from harness import BIN, Server, attempt


def test_on_a_slow_thread():
    done = attempt(BIN / "tick_at_start", Server().url)
    assert done.returncode == 0, f"it ended with {done.returncode}: {done.stderr}"
