"""A forked child connects, or exits, whatever its parent's threads were doing."""

from harness import HANG_TIME, Fault, Server, expect_good_end, make_objects

PARENT = f"""
import select, threading
db = strake.connect(url)

def keep_busy(work):
    def loop():
        while True:
            work()
    for _ in range(4):
        threading.Thread(target=loop, daemon=True).start()

def check_children(fork):
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        child = fork()
        ended = os.pidfd_open(child)
        if not select.select([ended], [], [], {HANG_TIME})[0]:
            print("a child hung")
            os.kill(child, 9)
            os._exit(1)
        os.waitpid(child, 0)
        os.close(ended)
    os._exit(0)
"""
DURING_A_HANDSHAKE = """
def fork():
    if child := os.fork():
        return child
    try:
        strake.connect(url, timeout=2)
    finally:
        os._exit(0)

keep_busy(lambda: strake.connect(url))
check_children(fork)
"""
INSIDE_A_VIEW = """
part = int(sys.argv[1])

def export(view):
    view.read(part)
    return os.fork() or sys.exit(0)

keep_busy(lambda: db.update(lambda tx: tx.write(part, bytes(1000))))
check_children(lambda: db.view(export))
"""


def test_during_a_handshake():
    slow = Fault("slow-locks").begin()
    parent = Server().python(PARENT + DURING_A_HANDSHAKE, launcher=slow.launcher)
    expect_good_end(parent, HANG_TIME + 30)


def test_inside_a_view():
    server = Server()
    parent = server.python(PARENT + INSIDE_A_VIEW, *make_objects(server.connect()))
    expect_good_end(parent, HANG_TIME + 30)
