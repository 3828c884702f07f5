"""A folder that a restore or a move has replaced is not served again, with no archive to tell."""

from pathlib import Path

from harness import Server, another_machine, attempt, cli, lineage, succeed
from operating import flip, put, refusal_of, serve_instead

MISUSE, CORRUPT, INCOMPLETE = 2, 12, 23


def backed_up():
    server = Server(folder=Path("original").resolve())
    put(server, "old")
    succeed(server.cli("backup", "backup"))
    return server


def refusal_at(server, folder):
    server.stop()
    server.folder = Path(folder).resolve()
    return refusal_of(server)


def replace_by(server, folder):
    succeed(cli("restore", "backup", folder))
    serve_instead(server, folder)
    put(server, "confirmed")


def test_from_before_a_restore():
    replace_by(server := backed_up(), "restored")
    assert "which replaced this folder" in refusal_at(server, "original")
    succeed(cli("adopt", "original", "--current"))
    server.start()
    assert succeed(server.cli("get", "part")) == "old"
    assert "which replaced this folder" in refusal_at(server, "restored")


def test_the_original_of_a_move():
    (server := backed_up()).stop()
    succeed(attempt("cp", "-a", "original", "moved"))
    succeed(cli("adopt", "moved", "--current"))
    serve_instead(server, "moved")
    refusal_at(server, "original")


def test_the_first_of_two_restores():
    server = backed_up()
    succeed(cli("restore", "backup", "first"))
    replace_by(server, "second")
    assert "which this folder does not know of" in refusal_at(server, "first")


def test_a_later_restore_lists_what_this_machine_served():
    replace_by(server := backed_up(), "first")
    server.stop()
    done = cli("restore", "backup", "second")
    assert (done.returncode, "the changes of history" in done.stderr) == (INCOMPLETE, True)
    assert lineage("first")[0] in lineage("second")[1]
    serve_instead(server, "second")


def test_a_backup_carries_the_list():
    replace_by(server := backed_up(), "first")
    server.stop()
    first, _ = lineage("first")
    succeed(cli("adopt", "first", "--current"))
    server.start()
    succeed(server.cli("backup", "later"))
    another_machine()
    succeed(cli("restore", "later", "second"))
    assert set(lineage("second")[1]) == {0, first, lineage("first")[0]}


def test_an_operator_names_what_nothing_here_knows():
    (server := backed_up()).stop()
    one, other = 0x8000_0000_0000_0001, 0xF000_0000_0000_0002
    url = f"{server.url}?cluster={other:016x}"
    succeed(cli("restore", "--replaces", f"{one:016x}", "backup", "restored", "--replaces", url))
    assert set(lineage("restored")[1]) == {0, one, other}
    succeed(cli("adopt", "original", "--current", "--replaces", url))
    assert set(lineage("original")[1]) == {0, other}
    for bad in "", "12", "g" * 16, server.url:
        done = cli("restore", "backup", "refused", "--replaces", bad)
        assert (done.returncode, Path("refused").exists()) == (MISUSE, False), done.stderr


def test_a_damaged_lineage_is_mended_or_adopted():
    replace_by(server := backed_up(), "restored")
    server.stop()
    sound = (file := Path("restored/lineage")).read_bytes()
    flip(file, 15)
    assert cli("verify", "restored").returncode == CORRUPT
    serve_instead(server, "restored")
    assert file.read_bytes() == sound
    server.stop()
    flip(file, 15, 4096 + 15)
    assert "strake adopt" in refusal_of(server, CORRUPT)
    succeed(cli("adopt", "restored", "--current"))
    server.start()
    assert succeed(server.cli("get", "part")) == "confirmed"


def test_losing_its_lineage_does_not_make_a_folder_current():
    replace_by(server := backed_up(), "first")
    server.stop()
    assert cli("restore", "backup", "second").returncode == INCOMPLETE
    serve_instead(server, "second")
    Path("first/lineage").unlink()
    refusal_at(server, "first")
