"""A restore does not pass for whole after a moved folder was served without its archive."""

from harness import attempt, cli, succeed, without_anchors
from operating import archived, expect_whole_or_warned, put, serve_instead


def test_that_was_adopted(move=("cp", "-a")):
    without_anchors()
    server = archived()
    server.stop()
    succeed(attempt(*move, server.folder, "moved"))
    cli("adopt", "moved", "--current")
    serve_instead(server, "moved")
    put(server, "confirmed")
    server.kill()
    expect_whole_or_warned("confirmed")
