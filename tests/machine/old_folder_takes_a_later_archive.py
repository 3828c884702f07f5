"""A discarded folder is refused at the archive of a later history, whatever its generation."""

import time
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
    Path("new/generation").write_text(f"{time.time_ns() // 10**6}\n")  # As `cluster dissolve` does.
    assert not starts_on(server, "new", *server.flags), "the discarded history is served"
