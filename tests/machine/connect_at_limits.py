"""A connect that lacks descriptors or threads raises a strake.Error that names the cause."""

from harness import HANG_TIME, Server, expect_good_end, within

CONNECT = """
try:
    strake.connect(url, timeout=1)
except strake.Error as error:
    if "it has not answered" in str(error) or "it does not answer" in str(error):
        print("stalled")
    else:
        assert sys.argv[1] in str(error), error
"""
LEAVE_DESCRIPTORS = """
import resource
most = len(os.listdir("/proc/self/fd")) - 1 + int(sys.argv[2])
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
"""


def check_connect(server, *arguments, **options):
    def ends_in_time():
        return "stalled" not in expect_good_end(server.python(*arguments, **options))

    assert within(HANG_TIME, ends_in_time), "it only ever blames the server"


def test_descriptors():
    server = Server()
    for spare in range(8):
        check_connect(server, LEAVE_DESCRIPTORS + CONNECT, "files", spare)


def test_threads():
    no_room_for_a_stack = ("prlimit", f"--stack={4 << 30}", f"--as={2 << 30}")
    check_connect(Server(), CONNECT, "thread", launcher=no_room_for_a_stack)
