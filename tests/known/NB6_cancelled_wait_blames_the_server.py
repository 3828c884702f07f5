"""A transaction whose wait was cancelled does not say that the server timed out (KB14)."""

import contextlib
import signal

import strake
from harness import Server, make_objects


def test_the_commit_after_ctrl_c():
    server = Server()
    [part] = make_objects(server.connect())
    tx = server.connect().begin()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    with server.frozen(), contextlib.suppress(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0.1)
        tx.read(part)
    said = ""
    try:
        tx.commit()
    except strake.Unavailable as error:
        said = str(error)
    assert "did not answer in time" not in said, f"0.1 s into a timeout of 30 s it said: {said}"
