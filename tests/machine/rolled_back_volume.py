"""A single server whose volume was rolled back serves no old data, though it has no archive."""

import os
import pwd
import shutil
import subprocess
from pathlib import Path

from machines import Cluster

from harness import (
    BIN,
    HANG_TIME,
    Server,
    anchored_commit,
    anchors,
    another_machine,
    attempt,
    cli,
    cut_power,
    mount,
    prepare_machine,
    real_disk,
    skip_without,
    succeed,
    within,
)
from operating import flip, put, refusal_of, serve_instead

BEHIND = 19


def on_a_volume():
    server = Server(folder=real_disk("mkfs.ext4", "-q") / "db")
    put(server, "old")
    return server


def take_snapshot(server):
    server.stop()
    prepare_machine("umount", "disk")
    prepare_machine("cp", "--sparse=always", "image", "snapshot")
    mount("disk", "-o", "loop", "image")


def roll_back(server):
    server.stop()
    prepare_machine("umount", "disk")
    mount("disk", "-o", "loop", "snapshot")


def rolled_back():
    take_snapshot(server := on_a_volume())
    server.start()
    put(server, "confirmed")
    roll_back(server)
    return server


def part(server):
    return succeed(server.cli("get", "part"))


def test_with_no_archive():
    server = rolled_back()
    assert f"strake adopt {server.folder} --new-history" in refusal_of(server)
    assert "only after --new-history" in cli("adopt", server.folder, "--current").stderr
    refusal_of(server)
    succeed(cli("adopt", server.folder, "--new-history"))
    server.start()
    assert part(server) == "old"


def test_after_a_kill():
    take_snapshot(server := on_a_volume())
    server.start()
    put(server, "confirmed")
    commit = server.status()["commit"]
    assert within(HANG_TIME, lambda: anchored_commit(server.address) == commit)
    server.kill()
    roll_back(server)
    assert f"commit {commit}, which this folder lacks" in refusal_of(server)


def test_across_a_run_with_no_commit():
    take_snapshot(server := on_a_volume())
    server.start()
    server.kill()
    roll_back(server)
    assert f"strake adopt {server.folder} --current" in refusal_of(server)
    succeed(cli("adopt", server.folder, "--current"))
    server.start()
    assert part(server) == "old"


def test_across_new_keys():
    take_snapshot(server := on_a_volume())
    succeed(cli("rekey", server.folder))
    roll_back(server)
    assert "a change to the accounts" in refusal_of(server)


def test_is_refused_by_commands_that_would_hide_it():
    server = rolled_back()
    assert cli("user", "add", server.folder, "clerk").returncode == BEHIND
    done = cli("cluster", "init", server.folder, "--address", Cluster().machines[0].address)
    assert done.returncode == BEHIND, done.stderr
    refusal_of(server)


def test_is_refused_on_every_interface_too():
    server = rolled_back()
    # In a network of its own, which has no interface that could be reached.
    serve = ("serve", server.folder, "--listen", f"0.0.0.0:{server.port}")
    assert cli(*serve, launcher=("unshare", "--net")).returncode == BEHIND


def test_is_served_where_nothing_knows_better():
    server = rolled_back()
    another_machine()
    server.start()
    assert part(server) == "old"


def test_a_damaged_anchor_proves_nothing():
    server = rolled_back()
    [anchor] = anchors(server.address)
    flip(anchor, 20, 4096 + 20)
    server.start()
    assert anchored_commit(server.address) == server.status()["commit"]


def test_an_anchor_in_another_users_folder_proves_nothing():
    server = rolled_back()
    prepare_machine("chown", "54321", anchors(server.address)[0].parent)
    server.start()
    assert "is another user's" in str(server.status()["notes"])


def test_an_anchor_counts_after_its_owner_has_let_others_write():
    take_snapshot(server := on_a_volume())
    succeed(attempt("chmod", "-R", "g+rwX", os.environ["STRAKE_ANCHORS"]))  # As Kubernetes does.
    server.start()
    put(server, "confirmed")
    assert server.status()["notes"] == []
    roll_back(server)
    assert "which this folder lacks" in refusal_of(server)
    succeed(attempt("chmod", "-R", "a+rwX", os.environ["STRAKE_ANCHORS"]))
    refusal_of(server)


def test_a_power_cut_is_no_rollback():
    server = on_a_volume()
    for value in "one", "two", "three":
        put(server, value)
        commit = server.status()["commit"]
        assert within(HANG_TIME, lambda at=commit: anchored_commit(server.address) == at)
        server.kill()
        cut_power(Path("disk").resolve())
        server.start()
        assert part(server) == value
    assert server.status()["notes"] == []


def test_a_copy_that_never_served_does_not_outrank_its_original():
    server = Server()
    put(server, "steel")
    server.stop()
    succeed(attempt("cp", "-a", server.folder, "copy"))
    succeed(cli("adopt", "copy", "--current"))
    succeed(cli("user", "add", "copy", "clerk"))
    serve_instead(server, server.folder)
    assert part(server) == "steel"


def test_the_anchor_is_private_and_rests():
    server = Server()
    put(server, "steel")
    commit = server.status()["commit"]
    assert within(HANG_TIME, lambda: anchored_commit(server.address) == commit)
    [anchor] = anchors(server.address)
    assert [path.stat().st_mode & 0o777 for path in (anchor, anchor.parent)] == [0o600, 0o700]
    written = anchor.read_bytes(), anchor.stat().st_mtime_ns
    assert part(server) == "steel"
    server.stop()
    assert (anchor.read_bytes(), anchor.stat().st_mtime_ns) == written


def test_one_disk_is_a_note_and_no_problem():
    server = Server()
    assert "is on the database's disk" in succeed(server.cli("status"))
    assert server.status()["problems"] == []


def test_an_anchor_that_cannot_be_written_is_a_note_until_it_can():
    Path("blocked").touch()
    os.environ["STRAKE_ANCHORS"] = str(Path("blocked/anchors").resolve())
    server = Server()
    put(server, "steel")
    assert "cannot remember what it serves" in str(server.status()["notes"])
    assert server.status()["problems"] == []
    Path("blocked").unlink()
    assert within(HANG_TIME, lambda: "cannot remember" not in str(server.status()["notes"]))
    assert anchored_commit(server.address) == server.status()["commit"]


def test_an_anchor_needs_no_setting():
    for name in "STRAKE_ANCHORS", "XDG_STATE_HOME", "HOME":
        os.environ.pop(name, None)
    home = Path(pwd.getpwuid(os.geteuid()).pw_dir)
    skip_without(home not in (*Path.cwd().parents, *BIN.parents), "a build outside the home")
    skip_without(not Path.cwd().is_relative_to("/var"), "a folder outside /var")
    for folder in home, "/var/lib":  # So that the real machine is left alone.
        mount(folder, "-t", "tmpfs", "-o", "mode=755", "empty")
    Server().stop()
    assert len(list(home.glob(".local/state/strake/*/*.anchor"))) == 1
    Path("/var/lib/strake-anchors").mkdir(0o700)
    Server().stop()
    assert len(list(Path("/var/lib/strake-anchors").glob("*/*.anchor"))) == 1


def test_an_anchor_needs_no_home_and_root_sees_it():
    skip_without(os.geteuid() == 0 and not Path.cwd().is_relative_to("/var"), "root, outside /var")
    del os.environ["STRAKE_ANCHORS"]
    for folder in "/var/lib", "/var/tmp":  # So that the real machine is left alone.
        mount(folder, "-t", "tmpfs", "-o", "mode=1777", "empty")
    shutil.copy(BIN / "strake", "/var/tmp")
    stranger = ("setpriv", "--reuid=54321", "--regid=54321", "--clear-groups", "/var/tmp/strake")
    succeed(attempt(*stranger, "init", "/var/tmp/db"))
    serve = (*stranger, "serve", "/var/tmp/db", "--listen", "127.0.0.1:0", "--memory", "256MiB")
    server = subprocess.Popen(serve)
    kept = Path("/var/tmp/strake-anchors-54321")
    assert within(HANG_TIME, lambda: any(kept.glob("*/*.anchor")))
    succeed(cli("backup", "backup", "--url", succeed(cli("url", "/var/tmp/db"))))
    server.terminate()
    assert server.wait(HANG_TIME) == 0
    succeed(cli("user", "add", "/var/tmp/db", "clerk"))
    assert {path.stat().st_uid for path in kept.rglob("*")} == {54321}
    (restored := Path("/var/tmp/restored")).mkdir()
    os.chown(restored, 54321, 54321)
    assert "changes to the accounts" in cli("restore", "backup", restored).stderr


def test_root_keeps_the_anchor_of_the_user_whose_folder_it_serves():
    skip_without(os.geteuid() == 0 and not Path.cwd().is_relative_to("/var"), "root, outside /var")
    for folder in "/var/lib", "/var/tmp":  # So that the real machine is left alone.
        mount(folder, "-t", "tmpfs", "-o", "mode=1777", "empty")
    os.environ["XDG_STATE_HOME"] = str(Path.cwd())
    os.environ["STRAKE_ANCHORS"] = users = "/var/tmp/strake-anchors-54321"
    (server := Server()).stop()
    succeed(attempt("chown", "-R", "54321:54321", server.folder, users))
    del os.environ["STRAKE_ANCHORS"]
    server.start()
    put(server, "confirmed")
    commit = server.status()["commit"]
    server.stop()
    os.environ["STRAKE_ANCHORS"] = users
    assert anchored_commit(server.address) == commit
    assert [anchor.stat().st_uid for anchor in anchors()] == [54321]
