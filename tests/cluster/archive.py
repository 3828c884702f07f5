"""One archive that all members share."""

import contextlib
import ctypes
import os
import shutil
from pathlib import Path

from machines import Cluster

import strake
from harness import (
    HANG_TIME,
    Server,
    cli,
    make_objects,
    skip_without,
    succeed,
    within,
    without_anchors,
    write,
)
from operating import await_logged_archive


def restored(name):
    succeed(cli("restore", "backup", "restored", "--archive", "share/archive"))
    server = Server()
    server.stop()
    server.folder = Path("restored")
    server.start()
    return succeed(cli("get", name, "--url", succeed(cli("url", "restored"))))


def archived_cluster(**options):
    Path("share").mkdir()
    cluster = Cluster(**options).form("--archive", Path("share/archive").resolve())
    cluster.put("part", "first")
    succeed(cluster.cli("backup", "backup"))
    cluster.await_status(is_healthy)
    return cluster


def is_healthy(status):
    return not status["problems"]


def test_each_primary_carries_the_archive_on():
    cluster = archived_cluster()
    cluster.switch_over()
    cluster.put("part", "second")
    cluster.await_status(is_healthy)
    with cluster.primary().frozen():
        cluster.put("part", "third")
        cluster.await_status(lambda status: not any("archive" in one for one in status["problems"]))
    cluster.await_status(is_healthy)
    lost = cluster.primary()
    lost.kill()
    cluster.put("part", "last")
    cluster.await_status(lambda status: not any("archive" in one for one in status["problems"]))
    for machine in cluster.others(lost):
        machine.kill()
    assert restored("part") == "last"


def test_a_restored_database_founds_a_cluster_though_its_log_lacks_its_pages():
    original = Server()
    succeed(original.cli("put", "old", input="from the backup"))
    parts = make_objects(original.connect(), 1000, data := os.urandom(700))
    succeed(original.cli("backup", "first-backup"))
    cluster = Cluster()
    first = cluster.machines[0]
    succeed(cli("restore", "first-backup", first.folder))
    Path("share").mkdir()
    cluster.form("--archive", Path("share/archive").resolve())
    first.kill()

    # Only those that joined are left, to read from and to back up.
    assert cluster.connect().view(lambda view: {view.find(part) for part in parts}) == {data}
    succeed(cluster.cli("backup", "backup"))
    cluster.put("part", "last")
    cluster.await_status(lambda status: not any("archive" in one for one in status["problems"]))
    assert restored("part") == "last"
    url = succeed(cli("url", "restored"))
    assert succeed(cli("get", "old", "--url", url)) == "from the backup"


def test_a_commit_that_no_standby_got_is_not_archived():
    cluster = archived_cluster(wired=True)

    def is_left_void():
        cluster.put("part", "first")
        cluster.await_whole()
        primary, db = cluster.primary(), cluster.connect()
        failure = None
        try:
            with db.begin() as tx:
                tx.write(tx.lookup("part"), b"void")
                cluster.cut_off(primary)
                tx.commit()
        except (strake.OutcomeUnknown, strake.Unavailable, strake.Conflict) as error:
            failure = error
        value = cluster.get("part")
        assert failure or value == "void"
        cluster.heal()
        return isinstance(failure, strake.OutcomeUnknown) and value == "first"

    # Another member may take over just before the cut, and then has the commit.
    assert any(is_left_void() for _ in range(5))
    cluster.put("other", "later")
    cluster.await_status(is_healthy)
    assert restored("part") == "first"


def test_a_restore_lacks_a_commit_that_no_standby_got():
    cluster = archived_cluster()
    _, second, third = cluster.roles()
    unanswered = (strake.OutcomeUnknown, strake.Unavailable, strake.Conflict)
    with contextlib.ExitStack() as freezes:
        with contextlib.suppress(*unanswered):
            tx = cluster.connect(timeout=2).begin()
            tx.write(tx.lookup("part"), b"void")
            for standby in second, third:
                freezes.enter_context(standby.frozen())
                os.waitid(os.P_PID, standby.process.pid, os.WSTOPPED | os.WNOWAIT)
            tx.commit()
        for machine in cluster.machines:
            machine.kill()
    assert restored("part") == "first"


def test_the_archive_has_each_commit_by_the_time_that_it_is_confirmed():
    cluster = archived_cluster()
    db = cluster.connect()
    [part] = make_objects(db)

    def recoveries():
        return sum(one.log().count("the archive has caught up") for one in cluster.machines)

    def reported_since(before):
        problems = cluster.status()["problems"]
        reported = any("archive" in one for one in problems)
        return reported or within(HANG_TIME, lambda: recoveries() > before)

    for number in range(200):
        value, before = b"revision %03d" % number, recoveries()
        write(db, part, value)
        files = Path("share/archive").glob("*/*.log")
        assert any(value in file.read_bytes() for file in files) or reported_since(before)


def test_members_that_name_no_archive_use_the_clusters():
    cluster = archived_cluster()
    for machine in cluster.machines:
        machine.stop()
    for machine in cluster.machines:
        machine.flags = []
        machine.start()
    cluster.put("part", "last")
    cluster.await_status(is_healthy)
    assert restored("part") == "last"


def test_a_folder_that_its_archive_shows_to_be_old_founds_no_cluster():
    without_anchors()
    server = Server("--archive", Path("archive").resolve())
    server.stop()
    first = Cluster().machines[0]
    shutil.copytree(server.folder, first.folder)
    succeed(cli("adopt", first.folder, "--current"))
    server.account("later", "read-write")
    refused = first.cli("cluster", "init", first.folder, "--address", first.address)
    assert refused.returncode == 19 and "old disk" in refused.stderr, refused.stderr


def test_nf3_a_discarded_folder_gains_no_archive_by_founding_a_cluster():
    without_anchors()
    server = Server()
    succeed(server.cli("backup", "backup"))
    first = Cluster().machines[0]
    for folder, archive in (first.folder, "old"), (Path("later"), "new"):
        server.stop()
        succeed(cli("restore", "backup", folder))
        server.folder, server.flags = folder, ("--archive", Path(archive).resolve())
        server.start()
    assert within(HANG_TIME, lambda: any(Path("new").glob("tenure-*")))
    server.stop()
    succeed(cli("archive", "set", first.folder, "new"))
    succeed(cli("archive", "skip", first.folder))
    first.enter("init")
    refused = first.cli("serve", first.folder, "--memory", "256MiB", *server.flags)
    assert refused.returncode == 19 and "went on as history" in refused.stderr, refused.stderr


def test_nh1_a_joiner_knows_that_its_history_is_the_later():
    server, cluster = Server(), Cluster()
    succeed(server.cli("backup", "backup"))
    server.stop()
    succeed(cli("restore", "backup", "earlier"))
    server.folder, server.flags = Path("earlier"), ("--archive", Path("archive").resolve())
    server.start()
    assert within(HANG_TIME, lambda: any(Path("archive").glob("tenure-*")))
    await_logged_archive()
    succeed(server.cli("backup", "second"))
    server.stop()
    succeed(cli("restore", "second", cluster.machines[0].folder))
    joiner = cluster.form().machines[2]
    joiner.stop()
    joiner.flags = list(server.flags)
    joiner.start()
    cluster.await_whole()


def test_one_history_has_the_archive_at_a_time():
    cluster = archived_cluster()
    flags = ("--archive", Path("share/archive").resolve())
    succeed(cli("restore", "backup", "later", *flags))
    succeed(cli("adopt", "later", "--current"))  # Or it is refused as a rehearsal.
    standby, *others = reversed([primary := cluster.primary(), *cluster.others(primary)])
    for machine in others:
        machine.kill()
    trial = cli("serve", "later", "--listen", "127.0.0.1:0", "--memory", "256MiB", *flags)
    assert trial.returncode == 22 and "is running" in trial.stderr, trial.stderr

    standby.kill()
    server = Server()
    server.stop()
    server.folder, server.flags = Path("later"), flags
    server.start()
    assert within(HANG_TIME, lambda: "no backup" in server.health())
    server.stop()
    refused = standby.cli("serve", standby.folder, "--memory", "256MiB")
    assert refused.returncode == 19 and "went on as history" in refused.stderr, refused.stderr

    assert f"strake cluster force {standby.folder}" in refused.stderr, refused.stderr
    assert "cluster force" in cli("adopt", standby.folder, "--current").stderr
    succeed(cli("cluster", "force", standby.folder))
    standby.start()
    for machine in others:
        machine.empty()
    cluster.grow(standby)
    shutil.rmtree("backup")
    succeed(cluster.cli("backup", "backup"))
    cluster.put("part", "last")
    cluster.await_status(is_healthy)
    assert restored("part") == "last"


def test_standbys_keep_only_the_log_that_the_archive_lacks():
    cluster = archived_cluster()
    make_objects(cluster.connect(), 1000, os.urandom(7000))

    def kept_bytes(machine):
        return int(machine.fetch("/metrics").split("\nstrake_archive_lag_bytes ")[1].split()[0])

    assert within(HANG_TIME, lambda: max(map(kept_bytes, cluster.machines)) < 1 << 20)


def test_an_archive_that_hangs_stops_no_member():
    skip_without("PRIVATE_MOUNTS" in os.environ and os.access("/dev/fuse", os.W_OK), "FUSE")
    cluster = archived_cluster()
    libc, fuse = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR)
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse
    skip_without(libc.mount(b"hung", b"share", b"fuse", 0, options) == 0, "FUSE")
    for value in ("second", "last"):
        cluster.switch_over()
        cluster.put("part", value)
        cluster.await_sound_members()
    cluster.await_problem("the archive is")
    os.close(fuse)
    libc.umount2(b"share", 2)
    cluster.await_status(is_healthy)
    assert restored("part") == "last"
