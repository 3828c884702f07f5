"""`adopt --new-history` that finds no room has changed nothing."""

from harness import Server, cli, fill, small_disk, succeed
from operating import put


def test_leaves_the_folder_as_it_was():
    disk = small_disk("200m")
    server = Server(folder=disk / "db")
    put(server, "kept")
    server.stop()
    fill(disk)
    assert cli("adopt", server.folder, "--new-history").returncode != 0
    (disk / "filler").unlink()
    server.start()
    server.stop()
    succeed(cli("adopt", server.folder, "--new-history"))
    server.start()
