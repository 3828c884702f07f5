"""A connect after OpenSSL has cleaned up works, or throws."""

from harness import BIN, Server, attempt


def test_from_a_static_destructor():
    done = attempt(BIN / "connect_at_exit", Server().url)
    assert done.returncode == 0, f"the program ended with {done.returncode}"
