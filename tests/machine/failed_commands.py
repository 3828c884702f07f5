"""A command that fails or is killed leaves nothing in the way of the next."""

import itertools
import shutil
import signal
from pathlib import Path

from harness import (
    MIB,
    Fault,
    Server,
    attempt,
    cli,
    fill,
    make_objects,
    read,
    real_disk,
    succeed,
)

WRONG_FOLDER = 15


def names_in(folder):
    return sorted(path.relative_to(folder) for path in Path(folder).rglob("*"))


def use_up_inodes(disk):
    for n in itertools.count():
        try:
            (disk / f"empty-{n}").touch()
        except OSError:
            return


def test_adopt_on_a_full_xfs():
    disk = real_disk("mkfs.xfs")
    server = Server(folder=disk / "db")
    [part] = make_objects(server.connect(), data=b"steel")
    server.stop()
    succeed(attempt("cp", "-a", server.folder, disk / "copy"))
    fill(disk)
    use_up_inodes(disk)

    before = names_in(disk / "copy")
    if cli("adopt", disk / "copy", "--current").returncode != 0:
        assert names_in(disk / "copy") == before
    succeed(cli("adopt", server.folder, "--current"))
    server.start()
    assert read(server.connect(), part) == b"steel"


def test_failed_load_on_xfs():
    server = Server()
    make_objects(server.connect(), count=8, data=b"x" * MIB)
    Path("whole").write_text(succeed(server.cli("dump")) + "\n")
    Path("cut").write_bytes(Path("whole").read_bytes()[:-MIB])
    disk = real_disk("mkfs.xfs")
    assert cli("load", "cut", disk / "db").returncode != 0
    assert names_in(disk) == []
    succeed(cli("load", "whole", disk / "db"))


def test_init_killed_at_each_force():
    for forces in itertools.count():
        killer = Fault("killed", forces).begin().launcher
        done = cli("init", "db", launcher=killer)
        if done.returncode == 0:
            break
        assert done.returncode == -signal.SIGKILL, done.stderr
        if not Path("db/keys.json").exists():
            cli("init", "db", launcher=killer)
        if not Path("db/keys.json").exists():
            succeed(cli("init", "db"))
        succeed(cli("verify", "db"))
        shutil.rmtree("db")
    assert forces > 15


def expect_refusal(folder, kept):
    before = names_in(kept)
    assert cli("init", folder).returncode == WRONG_FOLDER
    assert names_in(kept) == before


def test_init_spares_a_database_that_lost_its_keys():
    server = Server(folder=Path("db"))
    server.kill()
    Path("db/keys.json").unlink()
    expect_refusal("db", "db")
    shutil.rmtree("db/state")
    expect_refusal("db", "db")


def test_init_spares_the_parts_of_a_new_database():
    succeed(cli("init", "db"))
    Path("other").mkdir()
    for part in ("log", "pages", "state"):
        Path("other", part).symlink_to(Path("db", part).resolve())
    expect_refusal("other", "db")
