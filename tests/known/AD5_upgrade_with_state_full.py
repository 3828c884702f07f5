"""Erasing ends a full disk, even if `state` had a full disk of its own at the upgrade."""

import contextlib
import os
import shutil

import strake
from harness import MIB, SOURCE, Server, attempt, cli, fill, mount, small_disk, succeed, within


def test_state_on_its_own_full_disk():
    server = Server()
    server.stop()
    disk = small_disk("200m")
    succeed(attempt("tar", "-C", disk, "-xf", SOURCE / "tests/compatibility/format-1.tar.xz"))
    server.folder = disk / "database"
    shutil.move(server.folder / "state", "state")
    state = mount(server.folder / "state", "-t", "tmpfs", "-o", "size=32m,mode=700", "state")
    shutil.copytree("state", state, dirs_exist_ok=True)
    succeed(cli("adopt", server.folder, "--current"))
    server.url = succeed(cli("url", server.folder, "--address", server.address))
    fill(state)
    server.start()
    db = server.connect()

    def accepts(work):
        with contextlib.suppress(strake.StorageFull):
            db.update(work)
            return True
        return False

    def add(tx):
        tx.create(tx.create_file(f"bulk {os.urandom(8).hex()}"), os.urandom(MIB))

    def drop_all(tx):
        for name, _ in list(tx.files()):
            tx.drop_file(name)

    while accepts(add):
        pass
    assert within(5, lambda: accepts(drop_all)), f"erases are refused: {server.health()}"
    assert within(15, lambda: accepts(add)), f"all is erased, but: {server.health()}"
