"""The folder from before a restore is barred, even if the archive's disk was full then."""

from harness import fill, mount, succeed
from operating import archived, put, restore, starts_on


def test_once_there_is_room():
    disk = mount("archive", "-t", "tmpfs", "-o", "size=64m", "small")
    server = archived()
    earlier = server.folder
    server.stop()
    fill(disk)
    succeed(restore("new"))
    if starts_on(server, "new", *server.flags):
        put(server, "confirmed")
        server.stop()
        (disk / "filler").unlink()
        assert not starts_on(server, earlier, *server.flags), "the discarded history is served"
