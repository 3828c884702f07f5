"""Of two restores, the one that was served last keeps the archive, whichever was made first."""

from harness import succeed, without_anchors
from operating import archived, put, restore, serve_instead, starts_on


def test_that_was_made_later():
    without_anchors()
    (server := archived()).stop()
    usual = server.flags
    for folder in "kept", "discarded":
        succeed(restore(folder))
    serve_instead(server, "discarded")
    serve_instead(server, "kept", *usual)
    put(server, "confirmed")
    assert not starts_on(server, "discarded", *usual), server.cli("get", "part").stdout
