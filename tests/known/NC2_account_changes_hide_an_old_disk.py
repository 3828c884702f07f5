"""A folder stays refused once `strake user` has seen in the archive that it is an old disk."""

import shutil

from harness import Server, attempt, cli, mount, real_disk, succeed
from operating import serve_instead, starts_on


def test_that_lacks_a_revocation():
    disk = real_disk("mkfs.ext4", "-q")
    server = Server()
    succeed(cli("init", folder := disk / "db"))
    serve_instead(server, folder, "--archive", "archive")
    ann = server.account("ann", "read-write")
    server.stop()
    succeed(attempt("umount", disk))
    shutil.copy("image", "snapshot")
    mount(disk, "-o", "loop", "image")
    succeed(cli("user", "revoke", folder, "ann"))
    succeed(attempt("umount", disk))
    mount(disk, "-o", "loop", "snapshot")
    for name in ("bob", "cy"):
        cli("user", "add", folder, name)
    if starts_on(server, folder):
        saved = cli("put", "part", "--url", ann, input="by ann")
        assert saved.returncode != 0, "a revoked account saved"
