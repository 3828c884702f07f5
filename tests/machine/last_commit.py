"""The last commit before a crash is never dropped unnoticed."""

from pathlib import Path

from harness import MIB, Server, attempt, cli, make_objects, succeed, write

CORRUPT, COPIED_FOLDER = 12, 22


def test_none_is_confirmed_from_a_log_that_was_moved_away():
    server = Server(folder=Path("db"))
    succeed(server.cli("put", "part", input="old"))
    with server.frozen():
        succeed(attempt("sh", "-ec", "cp -a db/log moved; rm -r db/log; ln -s ../moved db/log"))
    assert server.cli("put", "part", "--timeout", 3, input="lost").returncode != 0


def test_no_log_is_given_up_for_a_page_file_that_was_replaced():
    server = Server(folder=Path("db"))
    succeed(server.cli("put", "part", input="confirmed"))
    with server.frozen():
        succeed(attempt("sh", "-ec", "cp -a db/pages/images copy; mv copy db/pages/images"))

    def has_stopped():
        server.cli("put", "ballast", "--timeout", 3, input="x" * 8 * MIB)
        return server.process.poll() is not None

    assert any(has_stopped() for _ in range(40))
    succeed(cli("verify", "db"))
    server.start()
    assert succeed(server.cli("get", "part")) == "confirmed"


def crash_after_a_copy():
    server = Server(folder=Path("db"))
    db = server.connect()
    [part] = make_objects(db)
    with server.frozen():
        succeed(attempt("cp", "-a", "db", "old"))
    write(db, part, b"confirmed")
    server.kill()
    return server


def serve_again(server):
    return cli("serve", server.folder, "--listen", server.address).returncode


def test_log_that_lost_its_end():
    server = crash_after_a_copy()
    succeed(attempt("cp", *Path("old/log").glob("segment-0*"), "db/log"))
    assert cli("verify", "db").returncode == CORRUPT
    assert serve_again(server) == CORRUPT


def test_copy_written_over_the_folder():
    server = crash_after_a_copy()
    succeed(attempt("cp", "-a", "old/.", "db"))
    assert serve_again(server) == COPIED_FOLDER
