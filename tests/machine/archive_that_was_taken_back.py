"""A history that has taken its archive back keeps it from a trial that was discarded before."""

from harness import cli, require, succeed, without_anchors
from operating import archived, put, restore, serve_instead, starts_on


def test_after_adopt_current():
    without_anchors()
    (server := archived()).stop()
    usual = server.flags
    for folder, flags in ("kept", usual), ("trial", ()), ("other", usual):
        succeed(restore(folder))
        serve_instead(server, folder, *flags)
        server.stop()
    require(not starts_on(server, "kept", *usual), "a refusal")
    succeed(cli("adopt", "kept", "--current"))
    serve_instead(server, "kept", *usual)
    put(server, "confirmed")
    assert not starts_on(server, "trial", *usual), server.cli("get", "part").stdout
