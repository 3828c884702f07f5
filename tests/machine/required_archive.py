"""With `archive-required`, no commit is confirmed without the archive."""

from pathlib import Path

from harness import HANG_TIME, UNAVAILABLE, Fault, Server, cli, succeed, within
from operating import part_in, put, restore


def requiring(**options):
    Path("strake.toml").write_text(
        f'archive = "{Path("archive").resolve()}"\narchive-required = true\n'
    )
    server = Server("--config", Path("strake.toml").resolve(), **options)
    put(server, "old")
    succeed(server.cli("backup", "backup"))
    return server


def try_to_put(server, value):
    return server.cli("put", "part", "--timeout", 3, input=value)


def test_a_hung_archive_confirms_nothing_until_it_is_back():
    fault = Fault("freeze", "/archive/")
    server = requiring(launcher=fault.launcher)
    fault.begin()

    def holds_a_commit():
        assert server.cli("put", "held", "--timeout", 3, input="held").returncode != 0
        return "the archive is" in server.health()

    assert within(HANG_TIME, holds_a_commit), server.health()
    assert try_to_put(server, "refused").returncode == UNAVAILABLE
    assert succeed(server.cli("get", "part")) == "old"
    fault.end()
    assert within(HANG_TIME, lambda: try_to_put(server, "confirmed").returncode == 0)
    server.kill()
    succeed(restore("restored"))
    assert part_in("restored") == "confirmed"


def test_a_stop_does_not_confirm_what_the_archive_lacks():
    server = requiring()
    saving = server.python("""
        from server import patiently
        db = patiently(lambda: strake.connect(url, timeout=3))
        input("connected\\n")
        db.update(lambda tx: tx.write(tx.lookup("part"), b"held"))
        print("confirmed")
    """)
    assert saving.stdout.readline() == "connected\n"
    Path("archive").rename("away")
    print(file=saving.stdin, flush=True)
    server.await_health("stuck")
    server.stop()
    assert "confirmed\n" not in saving.communicate()[0].splitlines(keepends=True)


def test_a_server_with_no_archive_refuses_commits_until_it_has_one():
    server = Server("--archive-required")
    server.await_health("archive-required")
    assert try_to_put(server, "refused").returncode == UNAVAILABLE
    succeed(cli("archive", "set", server.folder, "archive"))
    put(server, "confirmed")
