"""An operator's word does not count against the evidence."""

from pathlib import Path

from machines import Cluster

from harness import (
    HANG_TIME,
    Fault,
    Server,
    attempt,
    cli,
    skip_without,
    succeed,
    within,
    without_anchors,
)


def expect_no_service_elsewhere(cluster, first):
    member = (first.folder / "member").read_bytes()
    grants = Path("/dev/shm").glob("strake-first-start-*")
    [grant] = [one for one in grants if one.name.split("-")[-1].encode() in member]
    elsewhere = grant.rename(f"{grant}.elsewhere")  # The new machine has none.
    first.start()
    elsewhere.rename(grant)
    cluster.url = succeed(cli("url", first.folder))
    assert "never been served" in cluster.try_vouch().stderr
    assert cluster.refuses_to_serve()
    first.stop()


def test_a_folder_that_was_moved_before_its_first_start_leaves_that_to_the_original():
    cluster = Cluster()
    first = cluster.machines[0]
    first.enter("init")
    original = first.folder.rename("original")
    succeed(attempt("cp", "-a", original, first.folder))
    succeed(cli("adopt", first.folder, "--current"))
    expect_no_service_elsewhere(cluster, first)
    first.empty()
    original.rename(first.folder)
    first.start()
    cluster.put("part", "confirmed")


def test_so_does_a_clone_of_its_volume_on_another_machine():
    rename_host = 'hostname elsewhere; exec "$@"'
    elsewhere = "unshare", "--uts", "sh", "-ec", rename_host, "boot"
    skip_without(attempt(*elsewhere, "true").returncode == 0, "a host name of its own")
    cluster = Cluster()
    first = cluster.machines[0]
    first.enter("init")
    first.launcher = elsewhere
    expect_no_service_elsewhere(cluster, first)
    first.launcher = []
    first.start()
    cluster.put("part", "confirmed")


def lose_a_commit_that_is_archived():
    cluster = Cluster().form("--archive", Path("archive").resolve())
    lost, rolled_back, lagging = cluster.machines
    cluster.put("part", "old")
    rolled_back.stop()
    put_back = rolled_back.snapshot()
    rolled_back.start()
    cluster.await_whole()
    lagging.kill()
    cluster.put("part", "confirmed")
    succeed(cluster.cli("backup", "backup"))  # It waits for the archive.
    lost.kill()
    rolled_back.kill()
    put_back()
    succeed(cli("adopt", rolled_back.folder, "--current"))  # As a volume's snapshot would look.
    return cluster


def test_a_word_that_is_given_during_recovery_waits_for_the_archive():
    without_anchors()
    cluster = lose_a_commit_that_is_archived()
    lost, *survivors = cluster.machines
    slow_recovery = Fault("pause", "/log").begin()
    for machine in survivors:
        machine.launcher = slow_recovery.launcher
        machine.start()
    vouch = "cluster", "vouch", survivors[0].folder, "--timeout", 2
    assert within(HANG_TIME, lambda: "Vouched for server-2 and server-3" in cli(*vouch).stderr)
    slow_recovery.end()
    cluster.await_problem("strake restore")
    assert within(
        HANG_TIME,
        lambda: any(
            "Bring another member back" in it.log() or "hears no other" in it.log()
            for it in survivors
        ),
    )
    lost.start()
    assert cluster.get("part") == "confirmed"


def test_the_archive_speaks_against_an_old_disk_and_one_that_lagged():
    without_anchors()
    cluster = lose_a_commit_that_is_archived()
    lost, rolled_back, lagging = cluster.machines
    assert "the archive" in cli("cluster", "force", lagging.folder).stderr
    rolled_back.start()
    lagging.start()
    assert "vouch" not in str(cluster.await_problem("strake restore")["problems"])
    assert "the archive has changes" in cluster.try_vouch().stderr
    lost.start()
    assert cluster.get("part") == "confirmed"


def test_no_cluster_is_made_of_a_folder_whose_archive_is_not_there():
    first = Cluster().machines[0]
    Path("share").mkdir()
    server = Server("--archive", Path("share/archive").resolve(), folder=first.folder)
    succeed(server.cli("backup", "backup"))
    server.stop()
    Path("share").rename("unmounted")
    refusal = cli("cluster", "init", first.folder, "--address", first.address)
    assert "the archive must be read first" in refusal.stderr
    Path("unmounted").rename("share")
    first.enter("init")
