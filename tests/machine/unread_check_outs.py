"""Damage to the page of check-outs stops no save, and lets nobody at what is checked out."""

import unittest

import strake
from harness import HANG_TIME, Server, cli, make_objects, replace_stored, succeed, within, write
from operating import stop_with_pages_stored


def stop_with_damage():
    """Returns the server, the objects that another account has checked out, and a free one."""
    server = Server()
    with strake.connect(server.account("ann", "read-write")) as db:
        [free] = make_objects(db, file="free")
        db.check_out(parts := make_objects(db), "new piping")
    stop_with_pages_stored(server)
    replace_stored(server, b"new piping", b"NEW PIPING")
    return server, parts, free


def test_after_a_start():
    server, parts, _ = stop_with_damage()
    (server.folder / "state/check-outs").unlink()
    server.start()
    unittest.TestCase().assertRaises(
        (strake.Corrupt, strake.Claimed), server.connect().claim, parts
    )


def test_verify_reports_it_though_its_second_copy_is_sound():
    server, _, _ = stop_with_damage()
    done = cli("verify", server.folder)
    assert done.returncode == 12 and "check-outs" in done.stderr, done


def test_saves_go_on_and_the_page_is_mended():
    server, parts, free = stop_with_damage()
    server.start()
    db = server.connect()
    make_objects(db, file="too new to be checked out")
    write(db, free, b"1")
    unittest.TestCase().assertRaises(strake.Claimed, write, db, parts[0], b"1")
    images = server.folder / "pages/images"
    assert within(HANG_TIME, lambda: b"new piping" in images.read_bytes())
    succeed(server.cli("backup", "backup"))


def test_so_they_do_in_a_new_history():
    server, parts, free = stop_with_damage()
    succeed(cli("adopt", server.folder, "--new-history"))
    server.start()
    db = server.connect()
    write(db, free, b"1")
    unittest.TestCase().assertRaises(strake.Claimed, write, db, parts[0], b"1")


def test_erasing_keeps_their_page_in_case_it_reads_again():
    server, parts, free = stop_with_damage()
    (server.folder / "state/check-outs").unlink()
    server.start()
    assert "It is set aside" in succeed(server.cli("lost", "--erase"))
    db = server.connect()
    write(db, parts[0], b"1")
    db.check_out(free, "taken since")
    assert "check-outs: it still cannot be read" in server.cli("lost", "--put-back").stdout
    stop_with_pages_stored(server)
    replace_stored(server, b"NEW PIPING", b"new piping")
    server.start()
    told = succeed(server.cli("lost", "--put-back"))
    assert (
        f'"new piping": it was given up, and "ann" must take it again. It had objects {parts[0]}'
        in told
    )
    assert "Nothing is set aside" in told
    assert [check_out.label for check_out in server.connect().check_outs()] == ["taken since"]
