"""A folder that was served and then replaced does not take its successor's archive."""

from pathlib import Path

from harness import HANG_TIME, Server, cli, require, succeed, within, without_anchors
from operating import put, serve_instead, set_archive, starts_on


def test_of_an_earlier_restore(first_flags=()):
    without_anchors()
    server = Server()
    succeed(server.cli("backup", "backup"))
    succeed(cli("restore", "backup", "first"))
    serve_instead(server, "first", *first_flags)
    put(server, "old")
    server.stop()
    succeed(cli("restore", "backup", "second"))
    flags = ("--archive", Path("archive").resolve())
    serve_instead(server, "second", *flags)
    succeed(server.cli("backup", "later"))
    put(server, "confirmed")
    require(within(HANG_TIME, lambda: list(Path("archive").glob("tenure-*"))), "a generation")
    if first_flags:
        set_archive("first", "archive")
    if starts_on(server, "first", *flags):
        found = succeed(server.cli("get", "part"))
        barred = not starts_on(server, "second", *flags)
        assert found == "confirmed", f"it served {found!r}; the right folder is barred: {barred}"


def test_that_had_another_archive():
    without_anchors()
    test_of_an_earlier_restore(("--archive", Path("other").resolve()))
