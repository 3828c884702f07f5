"""The newest history may go back to its database's archive after a time with another."""

from harness import cli, succeed
from operating import archived, put, serve_instead, set_archive, starts_on


def test_after_adopting_a_new_history(spare="spare"):
    server = archived()
    server.stop()
    succeed(cli("adopt", server.folder, "--new-history"))
    serve_instead(server, server.folder, *set_archive(server.folder, spare))
    put(server, "confirmed")
    server.stop()
    assert starts_on(server, server.folder, *set_archive(server.folder, "archive")), server.log()


def test_or_stay_with_it():
    test_after_adopting_a_new_history("archive")
