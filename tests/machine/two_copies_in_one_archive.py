"""Of two copies of a database that release 0.3 let share an archive, one can move to another."""

from pathlib import Path

from harness import Server, attempt, succeed
from operating import archived, put, remove_tenures, restore, serve_instead, set_archive, starts_on


def test_while_the_other_runs():
    one, other = archived(), Server()
    succeed(restore("copy"))
    link = Path("link").absolute()
    Path("spare").mkdir()
    link.symlink_to("spare")
    serve_instead(other, "copy", *set_archive("copy", link))
    other.url = one.url.replace(one.address, other.address)
    for server in (other, one, other):
        put(server, "in use")
    one.stop()
    other.stop()
    succeed(attempt("cp", "-aT", "spare", "archive"))  # As 0.3.0 would have left it.
    remove_tenures()
    Path("spare").rename("gone")
    Path("spare").symlink_to("archive")
    one.start()
    assert starts_on(other, "copy", *set_archive("copy", "its-own")), other.log()
