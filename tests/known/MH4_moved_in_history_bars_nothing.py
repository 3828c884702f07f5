"""A restored history whose files are moved into the usual archive bars the earlier folder."""

from pathlib import Path

from harness import succeed
from operating import archived, put, restore, serve_instead, starts_on


def promote_a_trial(*, with_its_files):
    server = archived()
    earlier, usual = server.folder, server.flags
    succeed(restore("trial"))
    serve_instead(server, "trial", "--archive", Path("spare").resolve())
    put(server, "tried")
    serve_instead(server, earlier, *usual)
    put(server, "discarded")
    server.stop()
    for history in Path("spare").iterdir() if with_its_files else []:
        history.rename(Path("archive", history.name))
    serve_instead(server, "trial", *usual)
    put(server, "confirmed")
    if starts_on(server, earlier, *usual):
        found = succeed(server.cli("get", "part"))
        assert found == "confirmed", f"it serves {found!r}, and its health is {server.health()!r}"


def test_a_trial_becomes_the_database():
    promote_a_trial(with_its_files=True)
