"""Rot in a member's log."""

import contextlib
import re

from machines import Cluster

from harness import HANG_TIME, cli, make_objects, succeed, within
from operating import flip


def test_of_old_versions_makes_a_view_run_again():
    cluster = Cluster().form()
    db, runs = cluster.connect(), []
    files = [make_objects(db, 500, bytes(1500), str(name)) for name in range(300)]

    def rewrite(some, text):
        for parts in some:
            with db.begin() as tx:
                for part in parts:
                    tx.write(part, text.ljust(1500))

    def check(view):
        runs.append(view.share())
        if len(runs) == 1:
            rewrite(files[:200:-1], b"later")
            for segment in cluster.primary().folder.glob("log/segment-*"):
                with contextlib.suppress(FileNotFoundError):
                    seen = re.finditer(b"what the view sees", segment.read_bytes())
                    flip(segment, *[found.end() for found in seen][-150:])
        for parts in files:
            view.read_many(parts[::20])

    rewrite(files, b"what the view sees")
    cluster.connect().view(check)


def stop_with_rot(cluster, *others):
    for value in ("saved", "the keel " * 2000, "later", "last"):
        cluster.put(value[:5], value)
    cluster.await_same_commit()
    last = cluster.machines[0]
    for machine in (*others, last):
        machine.stop()
    segment = min(last.folder.glob("log/segment-*"))
    seen = re.finditer(b"the keel", segment.read_bytes())
    flip(segment, *[found.start() for found in seen][::100])
    assert "log/segment" in cli("verify", last.folder).stderr
    return last


def test_of_the_last_member_is_forced_as_far_as_it_reads():
    cluster = Cluster().form()
    last = stop_with_rot(cluster, *cluster.machines[1:])
    succeed(cli("cluster", "force", last.folder, "--anyway"))
    last.start()
    assert cluster.get("saved") == "saved"


def test_that_a_start_has_cut_off_is_not_forgotten():
    cluster = Cluster()
    cluster.begin()
    last = stop_with_rot(cluster)
    last.start()
    assert within(HANG_TIME, lambda: last.log().count("recovered to commit") == 2)
    last.stop()
    assert "may lack commits" in cli("verify", last.folder).stderr
    assert "--anyway" in cli("cluster", "force", last.folder).stderr
