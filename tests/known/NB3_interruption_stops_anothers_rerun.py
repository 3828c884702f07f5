"""A long view is rerun after a restart, whatever has happened to another thread's call."""

import contextlib
import signal
import threading
import time

import strake
from harness import Server, background, make_objects, read, require, within


def test_ctrl_c_on_another_thread(interrupts=True):
    def check(view):
        view.read(part)
        began.set()
        go_on.wait()
        return view.find(part + (5 << 32))

    def run():
        try:
            db.view(check)
        except strake.Unavailable:
            failures.append(time.monotonic())

    server = Server()
    db = server.connect(timeout=5)
    [part] = make_objects(server.connect())
    began, go_on, failures = threading.Event(), threading.Event(), []
    checker = background(run)
    require(began.wait(30), "a view")
    time.sleep(5.5)  # Longer than the timeout, which does not bound a transaction.
    server.kill()
    time.sleep(0.2)
    if interrupts:
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with contextlib.suppress(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            read(db, part)
    first_failure = time.monotonic()
    go_on.set()
    within(0.3, lambda: failures)
    server.start()
    checker.join()
    for ended in failures:
        assert ended - first_failure > 4, f"it gave up {ended - first_failure:.3f} s after failing"
