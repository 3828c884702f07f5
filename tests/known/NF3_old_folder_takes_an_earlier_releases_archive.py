"""A discarded folder is refused at the archive that release 0.3 gave the later history."""

from pathlib import Path

from harness import succeed
from operating import archived, put, replace_by_a_restore, restore, serve_instead, starts_on


def test_after_a_second_restore():
    server = archived()
    replace_by_a_restore(server)
    succeed(restore("second"))
    serve_instead(server, "second", "--archive", Path("fresh").resolve())
    put(server, "newest")
    server.stop()
    for file in Path("fresh").glob("*/generation"):  # Release 0.3 wrote none.
        file.unlink()
    assert not starts_on(server, "new", *server.flags), "the discarded history is served"
