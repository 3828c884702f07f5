"""A restore does not pass for whole after a moved folder was served without its archive."""

from pathlib import Path

from harness import attempt, cli, succeed, without_anchors
from operating import archived, await_mark, part_in, put, restore, serve_instead, unrecognised

INCOMPLETE = 23


def moved():
    without_anchors()
    (server := archived()).stop()
    succeed(attempt("cp", "-a", server.folder, "moved"))
    succeed(cli("adopt", "moved", "--current"))
    return server


def test_that_was_adopted():
    server = moved()
    server.folder, server.flags = Path("moved"), ()
    with unrecognised(server):
        server.start()
        put(server, "confirmed")
        await_mark()
        server.kill()
    assert (done := restore("restored")).returncode == INCOMPLETE, done


def test_but_one_that_only_names_no_archive_still_archives():
    serve_instead(server := moved(), "moved")
    put(server, "confirmed")
    server.await_health()
    server.kill()
    succeed(restore("restored"))
    assert part_in("restored") == "confirmed"
