"""Takeovers of an archive that is full, takes no flush, or is another user's."""

import os
from pathlib import Path

import harness
from harness import HANG_TIME, Fault, Server, background, cli, skip_without, succeed, within
from operating import NOT_REQUIRED, archived, put, replace_by_a_restore

OLD_DISK = 19


def expect_refusal(server, folder):
    refused = cli("serve", folder, "--listen", "127.0.0.1:0", *server.flags)
    assert refused.returncode == OLD_DISK, refused


def take_over_a_full_one():
    """Gives the stopped server, its earlier folder and the archive's disk."""
    disk = harness.small_disk("64m")
    server = Server("--archive", disk / "archive")
    earlier = server.folder
    put(server, "old")
    succeed(server.cli("backup", "backup"))
    server.stop()
    succeed(cli("restore", "backup", "later", *server.flags))
    harness.fill(disk)
    server.folder, server.flags = Path("later").resolve(), (*server.flags, NOT_REQUIRED)
    server.start()
    put(server, "confirmed")
    server.stop()
    return server, earlier, disk


def test_mf2_the_earlier_folder_is_barred_once_there_is_room():
    server, earlier, disk = take_over_a_full_one()
    (disk / "filler").unlink()
    expect_refusal(server, earlier)


def test_mf16_it_is_taken_over_and_back():
    server, earlier, _ = take_over_a_full_one()
    expect_refusal(server, earlier)
    succeed(cli("adopt", earlier, "--current"))
    expect_refusal(server, "later")
    server.folder = earlier
    server.start()
    assert succeed(server.cli("get", "part")) == "old"


def test_mf16_it_is_taken_back_after_the_later_history_has_filled_it():
    disk = harness.mount("archive", "-t", "tmpfs", "-o", "size=128m", "small")
    server = archived()
    earlier = replace_by_a_restore(server)
    expect_refusal(server, earlier)
    harness.fill(disk)
    adopted = cli("adopt", earlier, "--current")
    assert adopted.returncode == 0, adopted.stderr
    server.folder = earlier
    server.start()
    assert succeed(server.cli("get", "part")) == "old"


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
    succeed(cli("adopt", "trial", "--current"))  # Or it is refused as a rehearsal.
    [history] = filter(Path.is_dir, Path("archive").iterdir())
    tenures = set(Path("archive").glob("tenure-*"))
    os.chown(history, 65534, -1)
    trial = Server()
    trial.stop()
    trial.folder, trial.flags = Path("trial").resolve(), server.flags
    trial.launcher = ("setpriv", "--bounding-set", "-dac_override,-dac_read_search")
    background(trial.start)
    assert within(HANG_TIME, lambda: "nobody is served" in trial.log()), trial.log()
    trial.kill()
    assert set(Path("archive").glob("tenure-*")) == tenures
