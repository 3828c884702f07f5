"""The newest history may go back to its database's archive after a time with another."""

from pathlib import Path

from harness import cli, succeed
from operating import archived, put, serve_instead, starts_on


def test_after_adopting_a_new_history(spare="spare"):
    server = archived()
    usual = server.flags
    server.stop()
    succeed(cli("adopt", server.folder, "--new-history"))
    serve_instead(server, server.folder, "--archive", Path(spare).resolve())
    put(server, "confirmed")
    assert starts_on(server, server.folder, *usual), server.log()


def test_or_stay_with_it():
    test_after_adopting_a_new_history("archive")
