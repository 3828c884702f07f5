"""A connect that lacks descriptors or threads raises a strake.Error that names the cause."""

from harness import Server, expect_good_end

CONNECT = """
try:
    strake.connect(url, timeout=1)
except strake.Error as error:
    assert sys.argv[1] in str(error), error
"""
LEAVE_DESCRIPTORS = """
import resource
most = len(os.listdir("/proc/self/fd")) - 1 + int(sys.argv[2])
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
"""


def test_descriptors():
    server = Server()
    for spare in range(8):
        expect_good_end(server.python(LEAVE_DESCRIPTORS + CONNECT, "files", spare))


def test_threads():
    no_room_for_a_stack = ("prlimit", f"--stack={4 << 30}", f"--as={2 << 30}")
    expect_good_end(Server().python(CONNECT, "thread", launcher=no_room_for_a_stack))
