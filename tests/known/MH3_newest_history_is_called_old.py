"""A second restore that began with a spare archive can move to the usual one."""

from pathlib import Path

from harness import succeed
from operating import archived, put, replace_by_a_restore, restore, serve_instead, starts_on


def move_back(*first_flags):
    server = archived()
    usual = server.flags
    replace_by_a_restore(server)
    succeed(restore("second"))
    serve_instead(server, "second", *first_flags)
    put(server, "newest")
    assert starts_on(server, "second", *usual) or "old disk" not in server.log(), server.log()


def test_after_a_spare_archive():
    move_back("--archive", Path("spare").resolve())
