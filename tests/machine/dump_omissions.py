"""`strake dump` says what a load of it will lack, and only if there is any."""

from harness import HANG_TIME, Server, cli, make_objects, succeed


def test_revisions_check_outs_and_accounts():
    server = Server()
    db = server.connect(timeout=HANG_TIME)
    [part] = make_objects(db)

    def said(url=server.url):
        done = cli("dump", "--url", url)
        assert done.returncode == 0, done.stderr
        return done.stderr

    assert said() == ""
    db.create_revision("A")
    assert "leaves out 1 revision." in said()
    db.create_revision("B")
    db.check_out(objects=[part])
    assert "leaves out 2 revisions and 1 check-out." in said()
    viewer = succeed(cli("user", "add", server.folder, "viewer", "--role", "read-only"))
    for url in server.url, viewer:
        assert "leaves out 2 revisions, 1 check-out and the accounts." in said(url)
