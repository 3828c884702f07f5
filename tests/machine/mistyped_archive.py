"""A start that names another archive by mistake is refused."""

from pathlib import Path

from harness import succeed
from operating import archived, put, restore, serve_instead, starts_on


def save_with(archive):
    server = archived()
    serve_instead(server, server.folder, "--archive", Path(archive).absolute())
    put(server, "confirmed")
    return server


def test_that_does_not_exist():
    server = archived()
    assert not starts_on(server, server.folder, "--archive", Path("archve").absolute())
    assert server.process.returncode == 15, server.log()
    assert not Path("archve").exists()


def test_but_not_by_another_name():
    Path("alias").symlink_to("archive")
    save_with("alias").stop()
    succeed(restore("restored"))
