"""The server's memory does not grow with what has passed through it."""

from harness import Server, memory_of


def test_dropped_files():
    server = Server(memory="16MiB")
    db = server.connect()

    def pass_through(files):
        for _ in range(files // 100):
            db.update(lambda tx: [tx.create(tx.create_file(str(n)), b"x") for n in range(100)])
            db.update(lambda tx: [tx.drop_file(str(n)) for n in range(100)])
        return memory_of(server.process.pid)

    warm = pass_through(2000)
    grown = pass_through(5000) - warm
    assert grown < 8, f"5,000 dropped files hold {grown:.0f} MiB"
