"""A restore that a power cut ended can be run again, and one that had finished loses nothing."""

import itertools
import os
import shutil
import subprocess
from pathlib import Path

from harness import (
    BIN,
    HANG_TIME,
    Fault,
    Server,
    cli,
    cut_power,
    make_objects,
    real_disk,
    require,
    succeed,
    within,
)

WRONG_FOLDER = 15


def back_up_many_pages():
    """Enough that a restore writes them in several batches. Gives each object's bytes."""
    server = Server()
    db, objects = server.connect(), {}
    for file in range(20):
        data = os.urandom(2000)
        objects |= dict.fromkeys(make_objects(db, 400, data, f"parts-{file}"), data)
    succeed(server.cli("backup", "backup"))
    server.stop()
    return server, objects


def expect_whole(server, folder, objects):
    verified = cli("verify", folder)
    assert verified.returncode == 0, verified.stderr
    server.folder = folder
    server.start()
    assert server.connect().view(lambda view: {one: view.find(one) for one in objects}) == objects


def test_power_cut_just_after_a_restore():
    server, objects = back_up_many_pages()
    target = real_disk("mkfs.ext4", "-q") / "db"
    succeed(cli("restore", "backup", target))
    cut_power(target.parent)
    expect_whole(server, target, objects)


def test_power_cut_once_some_pages_are_restored():
    server, objects = back_up_many_pages()
    target = real_disk("mkfs.ext4", "-q") / "db"
    images, first = target / "pages/images", objects[min(objects)]
    restoring = subprocess.Popen([BIN / "strake", "restore", "backup", target])
    require(within(HANG_TIME, lambda: images.exists() and first in images.read_bytes()), "a page")
    restoring.kill()
    restoring.wait()

    cut_power(target.parent)
    if "no database" in cli("verify", target).stderr:  # Or else it had just finished.
        again = cli("restore", "backup", target)
        assert again.returncode == 0, again.stderr
    expect_whole(server, target, objects)


def test_killed_at_each_force():
    succeed(Server().cli("backup", "backup"))
    for forces in itertools.count():
        killing = Fault("killed", forces).begin().launcher
        if cli("restore", "backup", "target", launcher=killing).returncode >= 0:
            break
        if (verified := cli("verify", "target")).returncode != 0:
            assert verified.returncode == WRONG_FOLDER, verified.stderr
            succeed(cli("restore", "backup", "target"))
        shutil.rmtree("target")
    assert forces > 10


def test_power_cut_during_a_restore():
    succeed(Server().cli("backup", "backup"))
    Path("piped").mkdir()
    shutil.copy("backup/manifest", "piped")
    os.mkfifo("piped/pages-000000")  # The restore waits here, once it has made its store.
    target = real_disk("mkfs.ext4", "-q") / "db"
    restoring = subprocess.Popen([BIN / "strake", "restore", "piped", target])
    require(within(HANG_TIME, (target / "state/root").exists), "the restore to begin")
    restoring.kill()
    restoring.wait()

    cut_power(target.parent)
    again = cli("restore", "backup", target)
    assert again.returncode == 0, again.stderr
