"""A single server confirms no commit without its archive, unless an operator has said so."""

import os
from pathlib import Path

import strake
from harness import (
    HANG_TIME,
    MIB,
    UNAVAILABLE,
    Fault,
    Server,
    cli,
    fill,
    make_objects,
    mount,
    small_disk,
    succeed,
    within,
)
from operating import archived, part_in, put, restore


def requiring(value="true", **options):
    Path("strake.toml").write_text(
        f'archive = "{Path("archive").resolve()}"\narchive-required = {value}\n'
    )
    server = Server("--config", Path("strake.toml").resolve(), **options)
    put(server, "old")
    succeed(server.cli("backup", "backup"))
    return server


def try_to_put(server, value):
    return server.cli("put", "part", "--timeout", 3, input=value)


def save_in_doubt(server, fault):
    """Begins the fault just before a commit, and returns its id."""
    for _ in range(10):
        server.await_health()
        try:
            with server.connect(timeout=2).begin() as tx:
                tx.write(tx.lookup("part"), b"held")
                fault.begin()
                tx.commit()
        except strake.OutcomeUnknown as doubt:
            return doubt.id
        except (strake.Unavailable, strake.Conflict):  # A stall, or the fault, came first.
            fault.begin().end()
        else:
            raise AssertionError("a commit was confirmed without the archive")
    raise AssertionError("no commit came to be in doubt")


def hung_with_a_commit_in_doubt():
    fault = Fault("freeze", "/archive/")
    server = archived(launcher=fault.launcher)
    server.account("leaver", "read-write")
    return server, save_in_doubt(server, fault), fault


def skip_and_put(server):
    """A skip ends at once if the archive is level."""
    succeed(cli("archive", "skip", server.folder))
    return try_to_put(server, "skipped").returncode == 0


def outcome(server, transaction, timeout=HANG_TIME):
    return server.cli("outcome", transaction, "--timeout", timeout)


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


def test_a_restart_does_not_confirm_what_the_archive_lacks():
    server, transaction, fault = hung_with_a_commit_in_doubt()
    server.kill()
    server.start()
    assert outcome(server, transaction, timeout=1).returncode == UNAVAILABLE
    fault.end()
    assert succeed(outcome(server, transaction)).startswith("committed")
    server.kill()
    succeed(restore("restored"))
    assert part_in("restored") == "held"


def test_an_end_that_could_not_be_flushed_confirms_nothing():
    fault = Fault("no-room-to-force", ".end")
    server = archived(launcher=fault.launcher)
    transaction = save_in_doubt(server, fault)
    assert within(HANG_TIME, lambda: succeed(server.cli("get", "part")) == "held")
    assert outcome(server, transaction, timeout=2).returncode == UNAVAILABLE
    fault.end()
    assert succeed(outcome(server, transaction)).startswith("committed")


def test_a_restart_does_not_end_a_skip_before_the_archive_has_caught_up():
    disk = mount("archive", "-t", "tmpfs", "-o", "size=64m", "small")
    server = archived()
    fill(disk)
    assert within(HANG_TIME, lambda: skip_and_put(server) and "stuck" in server.health())
    succeed(cli("archive", "skip", server.folder))
    with server.connect() as db:
        for file in range(6):
            make_objects(db, 5, os.urandom(MIB), file=str(file))
    server.kill()
    filler = disk / "filler"
    os.truncate(filler, filler.stat().st_size - 14 * MIB)  # For a part of the backlog.
    server.start()
    server.await_health("stuck")
    put(server, "confirmed")


def test_a_full_archive_stops_saves_until_it_has_room_and_then_restores_them_all():
    disk = mount("archive", "-t", "tmpfs", "-o", "size=64m", "small")
    server = archived()
    fill(disk)
    assert try_to_put(server, "x" * 100_000).returncode != 0
    server.await_health("commits are refused")
    assert try_to_put(server, "refused").returncode == UNAVAILABLE
    (disk / "filler").unlink()
    assert within(HANG_TIME, lambda: try_to_put(server, "confirmed").returncode == 0)
    server.kill()
    succeed(restore("restored"))
    assert part_in("restored") == "confirmed"


def test_accounts_and_the_archive_can_be_changed_while_it_hangs():
    server, transaction, _ = hung_with_a_commit_in_doubt()
    assert cli("user", "revoke", server.folder, "leaver").returncode == 0
    assert "The archive is" in cli("archive", "set", server.folder, "another").stderr
    assert succeed(outcome(server, transaction)).startswith("committed")
    put(server, "confirmed")


def test_commits_go_on_from_a_skip_until_the_archive_has_caught_up():
    server, transaction, fault = hung_with_a_commit_in_doubt()
    server.await_health("strake archive skip")
    succeed(cli("archive", "skip", server.folder))
    assert succeed(outcome(server, transaction)).startswith("committed")
    put(server, "confirmed")
    fault.end()
    server.await_health()
    link = server.folder / "archive-link"
    assert within(HANG_TIME, lambda: not link.read_text().endswith("skipped"))
    fault.begin()
    assert within(HANG_TIME, lambda: try_to_put(server, "refused").returncode != 0)


def test_it_can_be_skipped_on_a_full_disk_and_is_then_required_again():
    disk = small_disk("200m")
    server = archived(folder=disk / "db")
    server.stop()
    fill(disk)
    link = server.folder / "archive-link"
    before = link.read_text()
    done = cli("archive", "skip", server.folder)
    assert done.returncode == 0 and link.read_text().endswith("skipped"), done
    server.start()
    assert within(HANG_TIME, lambda: link.read_text() == before)


def test_a_setting_of_false_lets_commits_go_on():
    server = requiring("false")
    Path("archive").rename("away")
    put(server, "confirmed")
    server.await_health("stuck")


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
