"""A new history confirms nothing with its archive until the earlier folder is barred."""

import subprocess

from harness import BIN, attempt, cli, mount, succeed, without_anchors
from operating import archived, put, restore, serve_instead, set_archive, starts_on


def test_on_a_read_only_disk(mode="ro"):
    without_anchors()
    mount("archive", "-t", "tmpfs", "archive")
    server = archived()
    earlier, flags = server.folder, server.flags
    server.stop()
    succeed(restore("new"))
    serve_instead(server, "new", *set_archive("new", "own"))
    serve_instead(server, earlier, *flags)  # The trial was only a rehearsal so far.
    put(server, "old")
    server.stop()
    succeed(attempt("cp", "-a", "own/.", "archive"))
    succeed(attempt("mount", "-o", f"remount,{mode}", "archive"))
    later = subprocess.Popen([BIN / "strake", "serve", "new", "--listen", server.address, *flags])
    saved = server.cli("put", "part", "--timeout", 5, input="confirmed").returncode == 0
    later.terminate()
    later.wait()
    succeed(attempt("mount", "-o", "remount,rw", "archive"))
    if saved and starts_on(server, earlier, *flags):
        found = succeed(cli("get", "part", "--url", server.url))
        assert found == "confirmed", f"it served {found!r}"


def test_on_a_sound_disk():
    without_anchors()
    test_on_a_read_only_disk("rw")
