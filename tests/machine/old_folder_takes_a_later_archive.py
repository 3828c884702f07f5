"""A discarded folder is refused at the archive of a later history, whatever its generation."""

import time
from pathlib import Path

from harness import without_anchors
from operating import (
    archived,
    put,
    replace_by_a_restore,
    restore_short,
    serve_instead,
    set_archive,
    starts_on,
)


def test_after_a_second_restore():
    without_anchors()
    server = archived()
    replace_by_a_restore(server)
    restore_short("second")
    serve_instead(server, "second", *set_archive("second", "fresh"))
    put(server, "newest")
    server.stop()
    Path("new/lineage").unlink()  # As `cluster dissolve` of an earlier release leaves it.
    Path("new/generation").write_text(f"{time.time_ns() // 10**6}\n")
    Path("archive").rename("away")  # So that only the later one can tell.
    flags = set_archive("new", "fresh", code=23)
    assert not starts_on(server, "new", *flags), "the discarded history is served"
