"""A restore that may be a rehearsal takes a stopped server's place only on the operator's word."""

import os
from pathlib import Path

from harness import Server, cli, succeed
from operating import archived, await_logged_archive, put, refusal_of, restore, serve_instead

COPY = 22


def refusal_at_the_address_of(live, *flags):
    live.stop()
    live.folder, live.flags = Path("spare").resolve(), flags
    return refusal_of(live, COPY)


def expect_the_original(live, folder, flags):
    serve_instead(live, folder, *flags)
    assert succeed(live.cli("get", "part")) == "old"
    live.await_health()


def test_made_on_another_machine_while_the_original_ran():
    live = archived()
    original = live.folder, live.flags
    os.environ["STRAKE_ANCHORS"] = str(Path("another machine").resolve())
    succeed(restore("spare"))
    assert "the original's archive" in refusal_at_the_address_of(live, *live.flags)
    expect_the_original(live, *original)


def test_served_with_the_archive_at_another_address():
    live, spare = archived(), Server()
    live.stop()
    succeed(restore("spare"))
    assert f"is not at {live.address}" in refusal_at_the_address_of(spare, *live.flags)
    expect_the_original(live, live.folder, live.flags)


def test_changed_at_another_address_first():
    live, spare = archived(), Server()
    original = live.folder, live.flags
    live.stop()
    succeed(restore("spare"))
    serve_instead(spare, "spare")
    spare.url = succeed(cli("url", "spare"))
    put(spare, "rehearsed")
    spare.stop()
    assert "in another place" in refusal_at_the_address_of(live)
    expect_the_original(live, *original)
    live.stop()
    succeed(cli("adopt", "spare", "--current"))
    serve_instead(live, "spare", *original[1])
    assert succeed(live.cli("get", "part")) == "rehearsed"


def test_but_an_archive_of_its_own_is_no_takeover():
    old, new = Server(), Server()
    put(old, "old")
    succeed(old.cli("backup", "backup"))
    old.stop()
    succeed(cli("restore", "backup", "spare"))
    flags = "--archive", Path("archive").resolve()
    serve_instead(new, "spare", *flags)
    await_logged_archive()
    new.url = succeed(cli("url", "spare"))
    put(new, "new")
    for again in flags, ():
        serve_instead(new, "spare", *again)
        assert succeed(new.cli("get", "part")) == "new"
