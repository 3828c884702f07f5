"""A first member that was moved before its first start does not serve at the old place too."""

from pathlib import Path

from machines import Cluster

from harness import cli, succeed


def test_within_ten_minutes_of_init():
    cluster = Cluster()
    first = cluster.machines[0]
    first.enter("init")
    member = (first.folder / "member").read_bytes()
    grants = Path("/dev/shm").glob("strake-first-start-*")
    [grant] = [one for one in grants if one.name.split("-")[-1].encode() in member]
    put_back = first.snapshot()
    elsewhere = grant.rename(f"{grant}.elsewhere")  # The new machine has none.
    first.start()
    cluster.url = succeed(cli("url", first.folder))
    cluster.vouch()
    cluster.put("part", "confirmed")
    first.stop()
    put_back()
    elsewhere.rename(grant)
    succeed(cli("adopt", first.folder, "--current"))  # As the original would look.
    first.start()
    assert cluster.refuses_to_serve(), "it serves without the commit"
