"""The trail is the same whichever member serves."""

import contextlib
import json
import os
import sqlite3
import subprocess
import sys
import tempfile
from pathlib import Path

from machines import Cluster, Counting

import strake
from harness import HANG_TIME, SOURCE, cli, make_objects, succeed, within, write
from server import DIES_WITH_US


def exported_commits(path):
    """The commits' numbers, in the order in which they were exported."""
    with contextlib.closing(sqlite3.connect(path, timeout=HANG_TIME)) as target:
        if not target.execute("select 1 from sqlite_master where name = 'commits'").fetchone():
            return []
        rows = target.execute("select position from commits order by rowid").fetchall()
    return [int(position.split("-")[1]) for (position,) in rows if position.count("-") == 1]


def test_an_exporter_that_is_killed_during_failovers_misses_and_repeats_nothing():
    cluster = Cluster()
    first = cluster.begin()
    admin = strake.connect(cluster.url, timeout=HANG_TIME)
    [keel] = make_objects(admin)
    admin.update(lambda tx: tx.bind("keel", keel))
    ann_url = succeed(cli("user", "add", first.folder, "ann"))
    ann = strake.connect(ann_url, timeout=HANG_TIME, label="hull editor")
    write(ann, keel, b"before the others joined")
    # So that a checkpoint passes that commit, and the others have it only from their copies.
    [filler] = make_objects(admin, file="filler")
    while json.loads(admin.status_json())["store"]["checkpoint"] < 4:
        write(admin, filler, os.urandom(2 << 20))
    cluster.grow(first)

    counting = Counting(cluster.url)
    watch = admin.watch(keel, after=admin.position())
    with tempfile.TemporaryDirectory() as home:
        target = Path(home, "trail.db")

        @contextlib.contextmanager
        def exporter():
            command = [*DIES_WITH_US, sys.executable, SOURCE / "examples/export_trail.py", target]
            with subprocess.Popen(command, env={**os.environ, "STRAKE_URL": cluster.url}) as it:
                try:
                    yield
                finally:
                    it.kill()

        def await_export():
            wanted = json.loads(admin.status_json())["commit"]
            assert within(HANG_TIME, lambda: wanted in exported_commits(target))
            return wanted

        for number in range(3):
            with exporter():
                await_export()
                primary = cluster.primary()
                primary.kill()
                write(ann, keel, b"%d" % number)
                if number % 2 == 0:
                    await_export()
            primary.start()
            cluster.await_whole()
            counting.await_progress()
        counting.audit()
        with exporter():
            last = await_export()
        assert exported_commits(target) == list(range(1, last + 1))

    changes = json.loads(succeed(cluster.cli("history", "keel", "--json")))
    authors = [(change["account"], change["label"]) for change in changes]
    assert authors == [("ann", "hull editor")] * 4 + [("admin", "")], authors
    told = []
    while len(told) < 3:
        news = watch.next(HANG_TIME)
        assert news.changes
        told += [change.commit for change in news.changes]
    assert told[::-1] == [change["commit"] for change in changes[:3]]
