"""A connection does not pay for ever for its check-outs that other connections have checked in."""

import time

from harness import Server, make_objects, write


def test_six_thousand(control=False):
    def one_save():
        began = time.thread_time()
        write(db, note, b"x")
        return time.thread_time() - began

    server = Server()
    db = server.connect()
    tool = db if control else server.connect()
    [note] = make_objects(db, file="notes")
    before = min(one_save() for _ in range(200))
    for part in make_objects(db, 6000):
        tool.check_in(db.check_out(part))
    after = min(one_save() for _ in range(200))
    assert after < 4 * before, f"a save takes {after / before:.0f} times the processor time"
