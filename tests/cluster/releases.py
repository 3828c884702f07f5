"""What members of a cluster say of their releases, and of each other's transaction ids."""

import contextlib

from machines import Cluster

import strake
from harness import cli, make_objects, succeed


def test_the_status_shows_each_members_release():
    cluster = Cluster().form()
    release = succeed(cli("--version")).split()[-1]
    assert [member["release"] for member in cluster.status()["members"]] == [release] * 3
    assert succeed(cluster.cli("cluster", "status")).count(release) == 3


def test_a_successor_tells_issued_ids_from_made_up_ones():
    cluster = Cluster().form()
    db = cluster.connect()
    [part] = make_objects(db)
    saved, unused = db.new_transaction_id(), db.new_transaction_id()
    db.update(lambda tx: tx.write(part, b"new"), id=saved)
    cluster.primary().kill()
    db = cluster.connect()
    assert db.outcome(saved).outcome == strake.Outcome.committed
    assert db.outcome(unused).outcome == strake.Outcome.aborted
    with contextlib.suppress(strake.Misuse):
        verdict = db.outcome(saved[:-1] + ("1" if saved[-1] == "0" else "0"))
        raise AssertionError(f"a mistyped id is called {verdict.outcome!r}")
