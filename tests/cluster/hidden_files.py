"""Files that a running member has open, and that its folder no longer leads to."""

from pathlib import Path

from machines import Cluster

from harness import HANG_TIME, Server, cli, make_objects, mount, prepare_machine, within
from operating import stop_with_pages_stored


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


def test_a_member_whose_page_file_was_removed_sends_no_copy():
    cluster = Cluster()
    first, joiner, _ = cluster.machines
    server = Server(folder=first.folder)
    make_objects(server.connect())
    stop_with_pages_stored(server)
    cluster.begin()
    joiner.enter("join", by=cluster)
    (first.folder / "pages/images").unlink()
    joiner.start()
    assert within(HANG_TIME, lambda: "pages/images" in first.log())
    assert "recovered to commit" not in joiner.log()


def test_dissolve_loses_nothing_if_volumes_were_mounted_late():
    def mount_all():
        for part in parts:
            Path(part).mkdir(mode=0o700, exist_ok=True)
            mount(first.folder / part, "--bind", part)

    cluster, parts = Cluster(), ("log", "pages", "state")
    first = cluster.machines[0]
    first.folder.mkdir(mode=0o700)
    mount_all()
    cluster.form().put("part", "old")
    first.stop()
    for part in parts:
        prepare_machine("umount", first.folder / part)
    first.start()
    within(15, lambda: cluster.status().get("can_lose_one"))
    mount_all()
    cluster.put("part", "confirmed")
    cluster.cli("cluster", "switchover", "--to", first.name, timeout=5)
    dissolved = cli("cluster", "dissolve", first.folder).returncode == 0
    if dissolved and first.process.wait(HANG_TIME) == 0:
        first.flags = ["--listen", first.address]
        first.start()
    assert cluster.get("part") == "confirmed"
