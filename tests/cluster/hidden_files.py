"""Files that a running member has open, and that its folder no longer leads to."""

from pathlib import Path

from machines import Cluster

from harness import HANG_TIME, cli, mount


def test_a_member_stops_once_a_volume_is_mounted_over_its_part():
    cluster = Cluster()
    first = cluster.begin()
    cluster.put("part", "confirmed")
    Path("volume").mkdir(mode=0o700)
    mount(first.folder / "pages", "--bind", "volume")
    assert first.process.wait(HANG_TIME) != 0
    assert "mounted over" in first.log()


def test_dissolve_keeps_the_others_if_the_page_file_was_removed():
    cluster = Cluster().form()
    cluster.put("part", "confirmed")
    primary, *standbys = cluster.roles()
    (primary.folder / "pages/images").unlink()
    assert cli("cluster", "dissolve", primary.folder).returncode != 0
    assert not all((standby.folder / "retired").exists() for standby in standbys)
