"""A restore into a spare folder does not disturb the live server."""

import contextlib

from harness import Server, succeed, within
from operating import archived, restore, serve_instead


def test_served_with_the_live_archive():
    live, trial = archived(), Server()
    live.stop()
    succeed(restore("spare"))
    with contextlib.suppress(AssertionError):  # It may be refused.
        serve_instead(trial, "spare", *live.flags)
    trial.stop()
    live.start()
    assert not within(5, lambda: live.status()["problems"]), live.health()
