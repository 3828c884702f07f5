"""An operator's word does not count against the evidence."""

from pathlib import Path

from machines import Cluster

from harness import cli, succeed


def test_a_folder_that_was_moved_before_its_first_start_leaves_that_to_the_original():
    cluster = Cluster()
    first = cluster.machines[0]
    first.enter("init")
    member = (first.folder / "member").read_bytes()
    grants = Path("/dev/shm").glob("strake-first-start-*")
    [grant] = [one for one in grants if one.name.split("-")[-1].encode() in member]
    elsewhere = grant.rename(f"{grant}.elsewhere")  # The new machine has none.
    first.start()
    elsewhere.rename(grant)
    cluster.url = succeed(cli("url", first.folder))
    assert "never been served" in cluster.cli("cluster", "vouch").stderr
    assert cluster.refuses_to_serve()
    first.stop()
    first.start()
    cluster.put("part", "confirmed")


def test_the_archive_speaks_against_an_old_disk_and_one_that_lagged():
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
    assert "the archive" in cli("cluster", "force", lagging.folder).stderr
    rolled_back.start()
    lagging.start()
    assert "vouch" not in str(cluster.await_problem("strake restore")["problems"])
    assert "the archive has changes" in cluster.cli("cluster", "vouch").stderr
    lost.start()
    assert cluster.get("part") == "confirmed"
