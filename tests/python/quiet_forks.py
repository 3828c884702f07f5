"""Under AddressSanitizer, makes a fork wait a little for the other threads to sleep.

In GCC 12 its allocator keeps its locks across a fork, so the child of a busy process can hang.
"""

import contextlib
import os
import pathlib
import threading
import time


def others_sleep():
    for task in pathlib.Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            state = (task / "stat").read_text().rpartition(") ")[2][:1]
            if int(task.name) != threading.get_native_id() and state != "S":
                return False
    return True


def await_quiet():
    deadline = time.monotonic() + 1
    quiet_looks = 0
    while quiet_looks < 5 and time.monotonic() < deadline:
        time.sleep(0.002)
        quiet_looks = quiet_looks + 1 if others_sleep() else 0


if "libasan" in os.environ.get("LD_PRELOAD", ""):
    os.register_at_fork(before=await_quiet)
