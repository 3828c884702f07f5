"""A trial is another database, and does not disturb the live one."""

from harness import Server, cli, succeed, within
from operating import archived, put, serve_instead, starts_on

DENIED = 5


def rehearse():
    return succeed(cli("restore", "backup", "spare", "--archive", "archive", "--trial"))


def test_is_healthy_and_has_urls_of_its_own():
    live, trial = archived(), Server()
    clerk = live.account("clerk", "read-only")
    put(live, "archived")
    live.stop()
    assert "another database" in rehearse()
    serve_instead(live, "spare")
    for url in live.url, clerk:
        assert cli("get", "part", "--url", url).returncode == DENIED
    live.stop()
    serve_instead(trial, "spare")
    trial.url = succeed(cli("url", "spare"))
    assert succeed(trial.cli("get", "part")) == "archived"
    assert trial.status()["problems"] == []
    own = succeed(cli("url", "spare", "--account", "clerk"))
    assert cli("put", "part", "--url", own, input="new").returncode == DENIED


def test_served_with_the_live_archive():
    live, trial = archived(), Server()
    live.stop()
    rehearse()
    starts_on(trial, "spare", *live.flags)  # It may be refused.
    trial.stop()
    live.start()
    assert not within(5, lambda: live.status()["problems"]), live.health()


def test_served_at_the_live_address():
    live = archived()
    folder, flags = live.folder, live.flags
    rehearse()
    serve_instead(live, "spare")
    succeed(cli("put", "part", "--url", succeed(cli("url", "spare")), input="rehearsed"))
    serve_instead(live, folder, *flags)
    assert succeed(live.cli("get", "part")) == "old"
    live.stop()
    done = cli("restore", "backup", "real", "--archive", "archive")
    assert (done.returncode, done.stderr) == (0, "")
