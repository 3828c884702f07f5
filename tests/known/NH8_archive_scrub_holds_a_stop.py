"""A read of a sealed archive file that hangs keeps no server from stopping or stepping down."""

import os
from pathlib import Path

from machines import Cluster

from harness import MIB, Fault, make_objects, succeed, within, write
from operating import archived


def seal_a_file(db):
    [part] = make_objects(db)
    for _ in range(135):  # More than one file takes.
        write(db, part, os.urandom(2 * MIB))
    db.close()
    within(5, Path("stuck-sector.on.1").exists)


def test_of_a_single_server(strike=Fault.begin):
    fault = Fault("stuck-sector", "00000000000000000002.log")
    server = archived(launcher=fault.launcher)
    strike(fault)
    seal_a_file(server.connect())
    print(server.health())
    server.process.terminate()
    assert within(20, lambda: server.process.poll() == 0), f"no stop: {server.process.poll()}"


def test_of_a_primary():
    fault = Fault("stuck-sector", "00000000000000000002.log")
    cluster = Cluster()
    cluster.machines[0].launcher = fault.launcher
    cluster.form("--archive", Path("archive").resolve())
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(lambda status: not status["problems"])
    fault.begin()
    seal_a_file(cluster.connect())
    cluster.await_whole()
    cluster.switch_over()
    cluster.put("part", "confirmed")
    assert within(20, lambda: cluster.status().get("can_lose_one")), cluster.status()["problems"]


def control():
    test_of_a_single_server(lambda fault: None)
