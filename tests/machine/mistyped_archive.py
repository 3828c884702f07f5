"""A restore does not pass for whole after a start that named another archive by mistake."""

from pathlib import Path

from harness import succeed
from operating import archived, expect_whole_or_warned, put, restore, serve_instead


def save_with(archive):
    server = archived()
    serve_instead(server, server.folder, "--archive", Path(archive).absolute())
    put(server, "confirmed")
    return server


def test_that_the_server_makes():
    save_with("archve").kill()
    expect_whole_or_warned("confirmed")


def test_but_not_by_another_name():
    Path("alias").symlink_to("archive")
    save_with("alias").stop()
    succeed(restore("restored"))
