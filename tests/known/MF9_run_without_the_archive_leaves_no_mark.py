"""A restore does not pass for whole after a run that was started without the archive."""

from operating import archived, expect_whole_or_warned, put, serve_instead


def test_that_was_sound():
    server = archived()
    serve_instead(server, server.folder)
    put(server, "confirmed")
    server.kill()
    expect_whole_or_warned("confirmed")
