"""After an upgrade, a folder with a damaged `member` is not forced while the others serve."""

import os
from pathlib import Path

import machines
from machines import Cluster

import harness
from harness import BIN, cli, skip_without


def upgraded(*flags):
    skip_without("STRAKE_030" in os.environ, "release 0.3.0, with its prefix in STRAKE_030")
    machines.BIN = harness.BIN = Path(os.environ["STRAKE_030"], "bin")
    cluster = Cluster().form(*flags)
    cluster.put("part", "old")
    for machine in cluster.machines:
        machine.stop()
    machines.BIN = harness.BIN = BIN
    return cluster


def expect_refusal(cluster, machine):
    cluster.put("part", "saved")
    member = machine.folder / "member"
    member.write_bytes(bytes(member.stat().st_size))
    done = cli("cluster", "force", machine.folder, "--anyway")
    assert "needs no forcing" in done.stderr, done.stderr


def test_on_a_member_that_has_not_run_since():
    cluster = upgraded()
    damaged, *others = cluster.machines
    for machine in others:
        machine.start()
    cluster.vouch()
    expect_refusal(cluster, damaged)
