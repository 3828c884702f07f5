"""What `strake cluster start` makes of a folder that has a past."""

import contextlib
import json
import shutil
from pathlib import Path

from machines import PORT, take_own_network

from harness import HANG_TIME, Server, anchors, cli, skip_without, succeed, within
from operating import part_in, restore


@contextlib.contextmanager
def started():
    try:
        yield cli("cluster", "start", "yard", "--port", PORT + 200, "--memory", "256MiB")
    finally:
        cli("cluster", "stop", "yard")  # They are outside the test's process group.


def single_server(*flags):
    skip_without(take_own_network(), "a network of its own")
    server = Server(*flags, folder=Path("yard"))
    succeed(server.cli("put", "part", input="steel"))
    succeed(server.cli("backup", "backup"))
    server.stop()
    return server


def test_a_single_servers_archive_is_not_forgotten():
    single_server("--archive", Path("archive").resolve())
    with started() as done:
        succeed(done)
        succeed(cli("put", "part", "--url", succeed(cli("url", "yard")), input="bronze"))
    succeed(restore("restored"))
    assert part_in("restored") == "bronze"


def test_a_folder_with_a_linked_part_is_refused_and_left_whole():
    server = single_server()
    Path("yard/pages").rename("pages")
    Path("yard/pages").symlink_to("../pages")
    succeed(cli("adopt", "yard", "--current"))
    with started() as done:
        assert done.returncode == 15, done.stderr
    server.start()
    assert succeed(server.cli("get", "part")) == "steel"


def test_a_copy_is_not_adopted_unasked():
    single_server()
    Path("yard").rename("original")
    shutil.copytree("original", "yard/server-1")  # As a copy of a dissolved cluster has it.
    Path("yard/port").write_text(f"{PORT + 200}\n")
    with started() as done:
        assert done.returncode == 22, done.stderr


def test_an_earlier_restore_is_not_adopted_unasked():
    single_server()
    succeed(cli("restore", "backup", "earlier"))
    with started() as done:
        succeed(done)
        assert within(HANG_TIME, lambda: anchors(f"127.0.0.1:{PORT + 200}"))
    Path("yard").rename("current")
    Path("earlier").rename("yard")
    with started() as done:
        assert done.returncode == 19, done.stderr
    succeed(cli("adopt", "yard", "--current"))
    with started() as done:
        succeed(done)


def test_no_member_speaks_for_a_dissolved_cluster():
    single_server()

    def dissolve():
        primary = json.loads(succeed(cli("cluster", "status", "yard", "--json")))["primary"]
        if primary:
            cli("cluster", "dissolve", f"yard/{primary}")
        return any(Path("yard").glob("*/retired"))

    with started() as done:
        succeed(done)
        assert within(HANG_TIME, dissolve)
    listed = cli("user", "list", "yard")
    assert listed.returncode == 15, listed.stdout
    assert "was dissolved" in listed.stderr


def test_the_others_join_whichever_server_was_forced():
    single_server()
    with started() as done:
        succeed(done)
    succeed(cli("cluster", "force", "yard/server-2", "--anyway"))
    for emptied in ("yard/server-1", "yard/server-3"):
        shutil.rmtree(emptied)
    with started() as done:
        succeed(done)
        url = succeed(cli("url", "yard"))
        assert succeed(cli("get", "part", "--url", url, "--timeout", HANG_TIME)) == "steel"
