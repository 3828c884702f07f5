"""`archive set` gives a folder its identity before it logs that. Nobody stops in between."""

import subprocess
from pathlib import Path

from machines import Cluster

from harness import BIN, HANG_TIME, cli, succeed, within
from operating import archived, put


def empty_the_archive():
    Path("archive").rename("lost")
    Path("archive").mkdir()


def take_the_commands_first_step():
    Path("archive/identity-0000000000000001").touch()


def test_in_a_cluster():
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    empty_the_archive()
    take_the_commands_first_step()
    for machine in cluster.machines:
        assert within(HANG_TIME, lambda one=machine: "does not hold this database" in one.log())
    assert [machine.process.poll() for machine in cluster.machines] == [None] * 3
    succeed(cli("archive", "set", cluster.primary().folder, "archive"))
    succeed(cluster.cli("backup", "second"))
    cluster.put("part", "confirmed")
    cluster.await_whole()


def test_under_a_member_that_is_starting():
    cluster = Cluster().form("--archive", Path("archive").resolve())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    (standby := cluster.roles()[1]).stop()
    empty_the_archive()
    [history] = Path("lost").glob("*/")
    Path("archive", history.name).mkdir()
    take_the_commands_first_step()
    standby.start()
    cluster.await_sound_members()
    cluster.await_problem(f"{standby.name} cannot find the archive")
    cluster.await_same_commit()
    assert not within(2, lambda: standby.process.poll() is not None), standby.log()
    succeed(cli("archive", "set", cluster.primary().folder, "archive"))
    cluster.await_whole()
    assert standby.process.poll() is None


def test_under_a_server_that_waits_for_it():
    (server := archived()).stop()
    empty_the_archive()
    serve = [BIN / "strake", "serve", server.folder, "--memory", "256MiB", *server.flags]
    with (log := Path("log")).open("w") as opened:
        server.process = subprocess.Popen([*serve, "--listen", server.address], stderr=opened)
    assert within(HANG_TIME, lambda: "no longer has its files" in log.read_text())
    take_the_commands_first_step()
    assert within(HANG_TIME, lambda: "does not hold this database" in log.read_text())
    succeed(cli("archive", "set", server.folder, "archive"))
    assert within(HANG_TIME, lambda: " ready " in log.read_text()), log.read_text()
    put(server, "confirmed")
