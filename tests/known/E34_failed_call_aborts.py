"""A failed allocation fails one call, and not the program."""

from harness import Server, expect_good_end, make_objects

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
