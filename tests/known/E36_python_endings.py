"""Watches, finalizers and Ctrl-C behave as docs/python.md says."""

import signal
import time

from harness import Server, background, ending, expect_good_end, make_objects

PART = """
import signal, threading
db = strake.connect(url)
part = db.update(lambda tx: tx.create(tx.create_file("parts"), b"old"))
"""
CLOSES_AT_EXIT = """
class Viewer:
    def __init__(self):
        self.watch = db.watch(part)
        threading.Thread(target=list, args=(self.watch,), daemon=True).start()
    def __del__(self):
        self.watch.close()

viewer = Viewer()
time.sleep(0.55)
"""
CLOSES_IN_A_HANDLER = """
watch = db.watch(part)
signal.signal(signal.SIGALRM, lambda *_: watch.close())
signal.setitimer(signal.ITIMER_REAL, 0.33)
list(watch)
"""
SAVES_AT_EXIT = """
class Document:
    def __init__(self):
        self.db = db
        db.update(lambda tx: tx.bind(tx.create_index("numbers"), "PMP-1", part))
    def __del__(self):
        self.db.update(lambda tx: tx.write(tx.lookup(tx.index("numbers"), "PMP-1"), b"saved"))
        print("saved")

document = Document()
"""
WAITS_UNDER_A_CLAIM = """
signal.signal(signal.SIGINT, signal.default_int_handler)
with db.claim(part):
    input("ready\\n")
    db.update(lambda tx: tx.write(part, b"new"))
"""


def test_watch_closed_at_exit():
    expect_good_end(Server().python(PART + CLOSES_AT_EXIT), 10)


def test_watch_closed_by_a_handler():
    expect_good_end(Server().python(PART + CLOSES_IN_A_HANDLER))


def test_poll_of_a_shared_watch():
    db = Server().connect()
    watch = db.watch(make_objects(db))
    background(list, watch)
    for _ in range(60):
        time.sleep(0.03)
        poll = background(watch.next)
        poll.join(1)
        assert not poll.is_alive(), "a poll is still blocked after 1 s"


def test_index_in_a_finalizer():
    output = expect_good_end(Server().python(PART + SAVES_AT_EXIT))
    assert output == "saved\n", output[-100:]


def test_ctrl_c_in_a_stall():
    server = Server()
    client = server.python(PART + WAITS_UNDER_A_CLAIM)
    client.stdout.readline()
    server.freeze()
    print(file=client.stdin, flush=True)
    time.sleep(1)
    client.send_signal(signal.SIGINT)
    assert ending(client, 3)[0] is not None, "the program still runs 3 s after Ctrl-C"
