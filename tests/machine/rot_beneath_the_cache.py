"""Whatever looks for rot reads the disk, though the operating system has the file in its cache."""

import mmap
import os
from pathlib import Path

from harness import HANG_TIME, Server, cli, real_disk, require, succeed, within
from operating import put

CORRUPT = 12  # An exit code.
MARK = "a value that nothing else on the disk resembles"


def rot(folder, text=MARK):
    """Damages each copy of the text on the disk's image, with all the folder's files cached."""
    for file in folder.rglob("*"):
        if file.is_file():
            with file.open("rb") as opened:
                opened.read()
                os.fsync(opened.fileno())
    with Path("image").open("r+b") as image, mmap.mmap(image.fileno(), 0) as blocks:
        require(blocks.find(text.encode()) >= 0, "the text on the disk")
        while (at := blocks.find(text.encode())) >= 0:
            blocks[at : at + 8] = bytes(8)


def expect_damage(folder):
    done = cli("verify", folder)
    assert done.returncode == CORRUPT, done


def archive_with_the_mark():
    archive = real_disk("mkfs.ext4", "-q") / "archive"
    server = Server("--archive", archive)
    succeed(server.cli("backup", "backup"))
    put(server, MARK)
    server.stop()  # So that the file has it, and not only the tail.
    return server, archive


def test_server_reports_its_archive():
    server, archive = archive_with_the_mark()
    server.start()
    require(within(HANG_TIME, lambda: server.health() == "ok"), "a sound archive")
    rot(archive)
    assert within(HANG_TIME, lambda: "is damaged" in server.health()), server.health()


def test_verify_of_an_archive():
    _, archive = archive_with_the_mark()
    succeed(cli("verify", archive))
    rot(archive)
    expect_damage(archive)


def test_verify_of_a_backup():
    backup = real_disk("mkfs.ext4", "-q") / "backup"
    put(server := Server(), MARK)
    succeed(server.cli("backup", backup))
    succeed(cli("verify", backup))
    rot(backup)
    expect_damage(backup)


def test_verify_of_a_databases_keys():
    folder = real_disk("mkfs.ext4", "-q") / "database"
    succeed(cli("init", folder))
    succeed(cli("verify", folder))
    rot(folder, (folder / "keys.json").read_text()[:200])
    expect_damage(folder)
