"""Takeovers of an archive that is full, takes no flush, or is another user's."""

import os
from pathlib import Path

import harness
from harness import HANG_TIME, Fault, Server, background, cli, skip_without, succeed, within

OLD_DISK = 19


def test_mf16_it_is_taken_over_and_back():
    disk = harness.small_disk("64m")
    server = Server("--archive", disk / "archive")
    earlier = server.folder
    succeed(server.cli("backup", "backup"))
    server.stop()
    succeed(cli("restore", "backup", "later", *server.flags))
    harness.fill(disk)

    def expect_refusal(folder):
        refused = cli("serve", folder, "--listen", "127.0.0.1:0", *server.flags)
        assert refused.returncode == OLD_DISK, refused

    server.folder = Path("later").resolve()
    server.start()
    server.stop()
    expect_refusal(earlier)
    succeed(cli("adopt", earlier, "--current"))
    expect_refusal("later")
    server.folder = earlier
    server.start()


def test_nf1_one_that_is_recorded_needs_no_flush_at_later_starts():
    fault = Fault("no-room-to-force", "/archive/")
    server = Server("--archive", Path("archive").resolve(), launcher=fault.launcher)
    server.stop()
    succeed(cli("adopt", server.folder, "--new-history"))
    server.start()
    server.stop()
    fault.begin()
    server.start()


def test_nf6_none_is_made_from_a_history_that_cannot_be_read():
    Path("probe").touch()
    skip_without(harness.attempt("chown", "65534", "probe").returncode == 0, "a second user")
    server = Server("--archive", Path("archive").resolve())
    succeed(server.cli("backup", "backup"))
    succeed(cli("restore", "backup", "trial", *server.flags))
    [history] = Path("archive").iterdir()
    os.chown(history, 65534, -1)
    trial = Server()
    trial.stop()
    trial.folder, trial.flags = Path("trial").resolve(), server.flags
    trial.launcher = ("setpriv", "--bounding-set", "-dac_override,-dac_read_search")
    background(trial.start)
    assert within(HANG_TIME, lambda: "nobody is served" in trial.log()), trial.log()
    trial.kill()
    assert not list(Path("archive").glob("*/*-replaced-by-*"))
