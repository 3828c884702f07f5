"""An old folder does not get past the archive that proves it old by leaving that archive."""

import shutil
from pathlib import Path

from harness import (
    attempt,
    cli,
    mount,
    pass_for_snapshot,
    prepare_machine,
    real_disk,
    succeed,
    without_anchors,
)
from operating import archived, part_in, put, refusal_of, replace_by_a_restore, restore

OLD_DISK = 19


def old_copy():
    """No start has yet found it out."""
    without_anchors()
    (server := archived()).stop()
    succeed(attempt("cp", "-a", server.folder, "copy"))
    pass_for_snapshot("copy")
    server.start()
    put(server, "confirmed")
    server.stop()
    server.folder = Path("copy")
    return server


def expect_refusal(server, command, *arguments):
    done = cli("archive", command, server.folder, *arguments)
    assert (done.returncode, "strake archive skip" in done.stderr) == (OLD_DISK, True), done
    server.flags = ()
    refusal_of(server)


def test_for_another():
    expect_refusal(old_copy(), "set", "second")


def test_for_none():
    expect_refusal(old_copy(), "stop")


def test_nor_does_one_that_a_restore_replaced():
    without_anchors()
    server = archived()
    server.folder = replace_by_a_restore(server)
    expect_refusal(server, "set", "second")


def test_but_on_an_operators_word_it_does_and_leaves_no_trace_there():
    without_anchors()
    server = archived(folder=real_disk("mkfs.ext4", "-q") / "db")
    server.stop()
    prepare_machine("umount", "disk")
    shutil.copy("image", "snapshot")
    mount("disk", "-o", "loop", "image")
    server.start()
    put(server, "confirmed")
    server.stop()
    prepare_machine("umount", "disk")
    mount("disk", "-o", "loop", "snapshot")
    expect_refusal(server, "set", "second")

    succeed(cli("adopt", server.folder, "--current"))
    succeed(cli("archive", "skip", server.folder))
    succeed(cli("archive", "set", server.folder, "second"))
    server.start()
    assert succeed(server.cli("get", "part")) == "old"
    done = restore("restored")
    assert (done.returncode, done.stderr) == (0, ""), done
    assert part_in("restored") == "confirmed"
