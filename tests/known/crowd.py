"""Many connections that repeat one update."""

import contextlib
import random
import resource
import time

import strake
from harness import Stopwatch, background


class Crowd:
    """Together they offer `rate` updates a second, which may be changed. None keeps a backlog."""

    def __init__(self, server, size, rate, update):
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.rate, self.done, self.longest_wait = rate, 0, 0
        self._watch = Stopwatch()
        for db in [server.connect() for _ in range(size)]:
            background(self._work, db, size, update)

    def _work(self, db, size, update):
        while True:
            ended, pause = time.monotonic(), random.expovariate(1 / size)
            while (left := ended + pause / self.rate - time.monotonic()) > 0:
                time.sleep(min(left, 0.25))
            began = self._watch.seconds
            with contextlib.suppress(strake.Error):
                db.update(update)
                self.done += 1
            self.longest_wait = max(self.longest_wait, self._watch.seconds - began)
