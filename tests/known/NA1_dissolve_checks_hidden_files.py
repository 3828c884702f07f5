"""`dissolve` checks the folder that stays, and not files that only the running member has."""

from pathlib import Path

from machines import Cluster

from harness import HANG_TIME, cli, mount, prepare_machine, within

PARTS = ("log", "pages", "state")


def dissolves_onto(cluster, member):
    cluster.cli("cluster", "switchover", "--to", member.name, timeout=5)
    done = cli("cluster", "dissolve", member.folder)
    return done.returncode == 0 and member.process.wait(HANG_TIME) == 0


def test_volumes_are_mounted_late(trigger=True):
    cluster = Cluster()
    first = cluster.machines[0]
    first.folder.mkdir(mode=0o700)

    def mount_all():
        for part in PARTS:
            Path(part).mkdir(mode=0o700, exist_ok=True)
            mount(first.folder / part, "--bind", part)

    mount_all()
    cluster.form().put("part", "old")
    first.stop()
    for part in PARTS if trigger else ():
        prepare_machine("umount", first.folder / part)
    first.start()
    within(15, lambda: cluster.status().get("can_lose_one"))
    if trigger:
        mount_all()
    cluster.put("part", "confirmed")
    if dissolves_onto(cluster, first):
        first.flags = ["--listen", first.address]
        first.start()
    assert (found := cluster.get("part")) == "confirmed", f"it serves {found!r}"


def test_the_page_file_was_removed(trigger=True):
    cluster = Cluster().form()
    cluster.put("part", "confirmed")
    primary = cluster.primary()
    if trigger:
        (primary.folder / "pages/images").unlink()
    if dissolves_onto(cluster, primary):
        checked = cli("verify", primary.folder)
        assert checked.returncode == 0, f"the others can be emptied, but {checked.stderr}"
