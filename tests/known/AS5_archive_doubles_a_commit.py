"""--memory bounds a server that archives, while no commit takes half of it."""

from pathlib import Path

from harness import HANG_TIME, MIB, Server, make_objects, require, within


def archive_one_save(mebibytes):
    server = Server("--archive", Path("archive").resolve(), memory="256MiB")
    make_objects(server.connect(timeout=HANG_TIME), mebibytes, bytes(MIB))
    commit = server.status()["commit"]
    archived = within(HANG_TIME, lambda: server.status()["archive"]["commit"] >= commit)
    require(archived, "the archive to catch up")
    return server


def test_one_large_save():
    server = archive_one_save(110)
    assert server.peak_memory() < 290, f"{server.peak_memory():.0f} MiB under a bound of 256"
