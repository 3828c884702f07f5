"""Long reads outlast failovers, and standbys serve them on request."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from archive import is_healthy, restored
from machines import Cluster, Counting

import strake
from harness import BIN, HANG_TIME, Server, cli, make_objects, read, succeed, within, write

USED_PRIMARY = "no standby answered"


def fill_parts(db):
    """Far more than a dump fetches ahead, so that it needs a server for the rest."""
    return [one for file in "abcdef" for one in make_objects(db, 2000, os.urandom(3000), file=file)]


def pages_sent(machine):
    """By its present service, as a primary or to readers."""
    found = re.search(r"^strake_pages_sent_total (\d+)", machine.fetch("/metrics"), re.MULTILINE)
    return int(found[1]) if found else 0


def standby_in_use(cluster):
    return max(cluster.roles()[1:], key=pages_sent)


def error_of(action, *arguments):
    try:
        action(*arguments)
    except strake.Error as error:
        return type(error)
    return None


class HeldDump:
    """`strake dump`, which gets no further than its output has been read."""

    def __init__(self, cluster, *flags):
        words = ["dump", "--url", cluster.url, "--timeout", str(HANG_TIME), *flags]
        self.process = subprocess.Popen(
            [BIN / "strake", *words], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        self.text = ""

    def advance(self):
        self.text += self.process.stdout.read(4_000_000)

    def finish(self):
        self.text += self.process.stdout.read()
        said = self.process.stderr.read()
        assert self.process.wait() == 0, said
        return said


def begin_with_a_revision():
    cluster = Cluster().form()
    db = cluster.connect()
    parts = fill_parts(db)
    db.create_revision("baseline")
    for part in parts[::500]:
        write(db, part, b"later")
    return cluster, succeed(cluster.cli("dump", "--revision", "baseline"))


def test_a_dump_of_a_revision_outlasts_a_takeover_and_a_switchover():
    cluster, whole = begin_with_a_revision()
    dump = HeldDump(cluster, "--revision", "baseline")
    dump.advance()
    (first := cluster.primary()).kill()
    dump.advance()
    first.start()
    cluster.await_whole()
    cluster.switch_over()
    dump.finish()
    assert dump.text.strip() == whole
    assert pages_sent(cluster.primary()) > 1000, "it had fetched all before the switchover"


def test_a_dump_from_a_standby_outlasts_its_loss_and_a_takeover():
    cluster, whole = begin_with_a_revision()
    dump = HeldDump(cluster, "--revision", "baseline", "--standby")
    dump.advance()
    (first := standby_in_use(cluster)).kill()
    dump.advance()
    first.start()
    cluster.await_whole()
    cluster.primary().kill()
    dump.finish()
    assert dump.text.strip() == whole


def test_a_backup_from_a_standby_counts_for_the_archive():
    Path("share").mkdir()
    cluster = Cluster().form("--archive", Path("share/archive").resolve())
    db = cluster.connect()
    make_objects(db, 2000, bytes(3000))
    db.create_revision("baseline")
    cluster.await_problem("backup")
    counting = Counting(cluster.url)

    def is_taken_from_a_standby():  # On a slow machine the primary may step in.
        shutil.rmtree("backup", ignore_errors=True)
        done = cluster.cli("backup", "backup", "--standby")
        assert done.returncode == 0, done.stderr
        return USED_PRIMARY not in done.stderr

    assert within(HANG_TIME, is_taken_from_a_standby)
    counting.audit()
    cluster.put("part", "after the backup")
    cluster.await_status(is_healthy)
    for machine in cluster.machines:
        machine.stop()
    assert restored("part") == "after the backup"
    assert "baseline" in succeed(cli("revision", "list", "--url", succeed(cli("url", "restored"))))


def on_a_standby(cluster, url, part):
    """A connection that a standby serves. On a slow machine that may take several tries."""
    found = []

    def is_found():
        db = strake.connect(url, timeout=HANG_TIME, prefer_standby=True)
        before = pages_sent(primary := cluster.primary())
        assert read(db, part)
        found.append(db)
        return pages_sent(primary) == before

    assert within(HANG_TIME, is_found)
    return found[-1]


def test_a_standby_obeys_each_change_of_rights_once_it_has_returned():
    cluster = Cluster().form()
    admin = cluster.connect()
    [deck], [hull] = (make_objects(admin, file=name) for name in ("deck", "hull"))
    revision = admin.create_revision("baseline")
    url = succeed(cli("user", "add", cluster.primary().folder, "sub", "--role", "limited"))
    succeed(cluster.cli("grant", "sub", "read", "deck"))
    sub = on_a_standby(cluster, url, deck)
    assert error_of(read, sub, hull) is strake.Denied

    succeed(cluster.cli("grant", "sub", "read", "hull"))
    assert read(sub, hull) == b"0"
    view = sub.begin_view(revision=revision)
    succeed(cluster.cli("ungrant", "sub", "read", "hull"))
    assert error_of(view.read, hull) is strake.SnapshotExpired
    assert error_of(sub.begin_view(revision=revision).read, hull) is strake.Denied

    view = sub.begin_view(revision=revision)
    admin.drop_revision(revision)
    assert error_of(view.read, deck) is strake.SnapshotExpired

    succeed(cli("user", "revoke", cluster.primary().folder, "sub"))
    assert error_of(read, sub, deck) is strake.Denied
    assert error_of(lambda: strake.connect(url, prefer_standby=True)) is strake.Denied


def test_a_single_server_stands_in_for_a_standby():
    server = Server()
    [part] = make_objects(server.connect())
    db = server.connect(prefer_standby=True)
    assert read(db, part) == b"0"
    assert error_of(write, db, part, b"1") is strake.Misuse
    done = server.cli("backup", "backup", "--standby")
    assert done.returncode == 0
    assert USED_PRIMARY in done.stderr
