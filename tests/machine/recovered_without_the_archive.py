"""A restore does not pass for whole if a commit was logged by one run and confirmed by the next."""

from harness import HANG_TIME, Fault, background, require, skip_without, within, without_anchors
from operating import archived, expect_whole_or_warned, put, unrecognised


def log_has(folder, value):
    return any(value.encode() in file.open("rb").read(1 << 20) for file in folder.glob("log/*"))


def test_after_a_restart():
    without_anchors()
    fault = Fault("freeze", "/archive/")  # So the first run can neither archive nor mark it.
    server = archived(launcher=fault.launcher)
    answers = []
    fault.begin()
    background(lambda: answers.append(put(server, "confirmed")))
    require(within(HANG_TIME, lambda: log_has(server.folder, "confirmed")), "a logged commit")
    server.kill()
    fault.end()
    skip_without(not answers, "a machine that does not stall while a commit waits")
    with unrecognised(server):
        server.start()
        require(within(HANG_TIME, lambda: answers), "the commit to be confirmed")
        server.stop()
    expect_whole_or_warned("confirmed")
