"""A restore that was never served is no old disk, though a later one was served before it."""

from harness import succeed
from operating import archived, restore, serve_instead, starts_on


def test_served_in_the_other_order():
    server = archived()
    server.stop()
    succeed(restore("first"))
    succeed(restore("second"))
    serve_instead(server, "second", *server.flags)
    assert starts_on(server, "first", *server.flags), server.log()
