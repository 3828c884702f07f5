"""A failed allocation or system call fails one call or connection, and not the program."""

from harness import Fault, Server, expect_good_end, make_objects, read

READS_WITH_LITTLE_MEMORY = """
import resource
db = strake.connect(url)
parts = db.view(lambda view: [entry.id for entry in view.scan(view.file("parts"))])
db = strake.connect(url)
most = int(open("/proc/self/statm").read().split()[0]) * 4096 + (int(sys.argv[1]) << 20)
resource.setrlimit(resource.RLIMIT_AS, (most, most))
try:
    with db.view() as view:
        for part in parts:
            view.size(part)
except (MemoryError, strake.Error):
    pass
os._exit(0)
"""


def test_allocation_in_a_read():
    server = Server()
    make_objects(server.connect(), 30_000, bytes(1800))
    for spare in 2, 4, 8, 16:
        expect_good_end(server.python(READS_WITH_LITTLE_MEMORY, spare))


def test_server_cannot_watch_a_socket():
    fault = Fault("no-watches", "strake-net")
    server = Server(launcher=fault.launcher)
    db = server.connect()
    [part] = make_objects(db)
    fault.begin()
    assert server.cli("status", "--timeout", 1).returncode == 4
    fault.end()
    assert read(server.connect(), part) == b"0"
    assert db.counters().sessions == 1


CONNECTS_IN_VAIN = """
try:
    strake.connect(url, timeout=1)
except strake.Unavailable:
    os.unlink(os.environ["FAULT_SWITCH"])
    strake.connect(url)
else:
    sys.exit("the fault did not strike")
"""


def test_client_cannot_watch_a_socket():
    fault = Fault("no-watches", "strake-link").begin()
    expect_good_end(Server().python(CONNECTS_IN_VAIN, launcher=fault.launcher))
