"""While the pages' disk pauses, commits go on until the cleaner is at its limit."""

import contextlib

import strake
from harness import HANG_TIME, MIB, Fault, Server, make_objects, require, within, write


def test_rewrites_reach_the_limit():
    pause = Fault("pause", "pages/images")
    server = Server(launcher=pause.launcher)
    db = server.connect(timeout=HANG_TIME)
    parts = [make_objects(db, 1, bytes(MIB), f"part {i}")[0] for i in range(4)]

    def store():
        return server.status()["store"]

    require(within(HANG_TIME, lambda: store()["cleaner_lag_bytes"] == 0), "the pages to be stored")
    db = server.connect(timeout=5)
    pause.begin()
    with contextlib.suppress(strake.Error):
        for part in parts * 20:
            write(db, part, b"1" * MIB)
    lag, limit = store()["cleaner_lag_bytes"], store()["cleaner_lag_limit_bytes"]
    pause.end()
    assert lag > limit * 0.9, f"commits stopped at a lag of {lag} of {limit}"
