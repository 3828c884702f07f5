"""A restore does not pass for whole if a commit was logged by one run and confirmed by the next."""

import time

from harness import HANG_TIME, Fault, background, require, within
from operating import archived, expect_whole_or_warned, put


def log_has(folder, value):
    return any(value.encode() in file.open("rb").read(1 << 20) for file in folder.glob("log/*"))


def test_after_a_restart():
    fault = Fault(
        "pause", "/archive/"
    )  # It only widens the moment between the log and the archive.
    server = archived(launcher=fault.launcher)
    answers = []
    fault.begin()
    background(lambda: answers.append(put(server, "confirmed")))
    require(within(HANG_TIME, lambda: log_has(server.folder, "confirmed")), "a logged commit")
    time.sleep(0.1)
    server.kill()
    fault.end()
    require(not answers, "a commit that was still waiting")
    server.flags = ()
    server.start()
    require(within(HANG_TIME, lambda: answers), "the commit to be confirmed")
    server.stop()
    expect_whole_or_warned("confirmed")
