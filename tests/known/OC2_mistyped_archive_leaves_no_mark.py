"""A restore does not pass for whole after a start that named another archive by mistake."""

from pathlib import Path

from operating import archived, expect_whole_or_warned, put, serve_instead


def test_that_the_server_makes():
    server = archived()
    serve_instead(server, server.folder, "--archive", Path("archve").resolve())
    put(server, "confirmed")
    server.kill()
    expect_whole_or_warned("confirmed")
