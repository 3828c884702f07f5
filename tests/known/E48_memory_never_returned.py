"""The server's memory does not grow with what has passed through it."""

from harness import Server, expect_good_end, memory_of

PASS_THROUGH = """
db = strake.connect(url)
names = [f"{sys.argv[1]}-{n}" for n in range(50)]
for _ in range(int(sys.argv[2]) // len(names)):
    db.update(lambda tx: [tx.create(tx.create_file(name), b"x") for name in names])
    db.update(lambda tx: [tx.drop_file(name) for name in names])
"""


def growth_over_dropped_files(count):
    """In MiB."""
    server = Server(memory="16MiB")

    def pass_through(files):
        for client in [server.python(PASS_THROUGH, name, files // 8) for name in range(8)]:
            expect_good_end(client, None)  # It is long work, and a call that hangs times out.
        return memory_of(server.process.pid)

    warm = pass_through(8000)
    return pass_through(count) - warm


def test_dropped_files():
    grown = growth_over_dropped_files(24000)
    assert grown < 2, f"24,000 dropped files hold {grown:.0f} MiB"
