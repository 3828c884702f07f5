"""A client that is cut off loses its claim within 10 s, whatever is still on its way to it."""

import contextlib
import time

import strake
from harness import Server, Stopwatch, make_objects, repeat, require, write
from relay import Relay


class Queueing(Relay):
    """Holds what comes from the server for `queue` seconds, and drops it once `severed`."""

    queue, severed = 0, False

    def _take(self, source, on_the_way):
        if source.getpeername() != self._target:
            super()._take(source, on_the_way)
            return
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 13):
                if not self.severed:
                    on_the_way.put((time.monotonic() + self.queue, data))


def test_cut_ahead_of_the_queue():
    server = Server()
    other = server.connect()
    part, news = make_objects(other, 2)
    relay = Queueing(server)
    db = strake.connect(relay.url)
    claim, watch = db.claim(part), db.watch(news)
    repeat(write, other, news, b"news", pause=0.1)
    repeat(watch.next, 1)
    relay.queue = 4
    Stopwatch().wait_for(5)
    require(server.status()["claims"], "the claim to outlive the queue")
    relay.severed = True
    Stopwatch().wait_for(10)
    assert other.claim(part).held()
    assert not claim.held()
