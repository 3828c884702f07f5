"""A restore exits with 23 if it lacks a later history's commits, and only then."""

from pathlib import Path

from harness import HANG_TIME, Fault, anchored_commit, cli, succeed, within, without_anchors
from operating import (
    NOT_REQUIRED,
    archived,
    part_in,
    put,
    replace_by_a_restore,
    restore,
    restore_short,
    serve_instead,
    starts_on,
)


def test_that_has_commits():
    without_anchors()
    replace_by_a_restore(archived())
    restore_short("second")


def test_that_cannot_be_read():
    without_anchors()
    server = archived()
    earlier = set(Path("archive").glob("*/*.end"))
    replace_by_a_restore(server)
    [end] = set(Path("archive").glob("*/*.end")) - earlier
    end.write_bytes(b"x" * end.stat().st_size)
    restore_short("second")


def test_whose_commits_only_this_machine_knows_of():
    fault = Fault("freeze", "/archive/")
    (server := archived(NOT_REQUIRED, launcher=fault.launcher)).stop()
    succeed(restore("first"))
    serve_instead(server, "first", *server.flags)
    before = server.status()["commit"]
    assert within(HANG_TIME, lambda: server.status()["archive"]["commit"] == before)
    fault.begin()
    put(server, "confirmed")
    assert within(HANG_TIME, lambda: anchored_commit(server.address) > before)
    server.kill()
    done = restore("second")
    assert (done.returncode, "this machine has served" in done.stderr) == (23, True), done


def test_that_has_none():
    (server := archived()).stop()
    succeed(restore("first"))
    serve_instead(server, "first", *server.flags)
    server.stop()
    done = restore("second")
    assert (done.returncode, done.stderr) == (0, ""), done
    assert part_in("second") == "old"


def test_that_was_only_adopted():
    (server := archived()).stop()
    succeed(cli("adopt", server.folder, "--new-history"))
    server.start()
    server.stop()
    done = restore("second")
    assert (done.returncode, done.stderr) == (0, ""), done


def test_that_the_database_went_back_from():
    without_anchors()
    earlier = replace_by_a_restore(server := archived())
    assert not starts_on(server, earlier, *server.flags)
    succeed(cli("adopt", earlier, "--current"))
    serve_instead(server, earlier, *server.flags)
    put(server, "newest")
    server.stop()
    succeed(restore("second"))
    assert part_in("second") == "newest"
