"""Changes to different keys do not conflict."""

from harness import Server


def test_two_imports():
    server = Server()
    first, second = server.connect(), server.connect()
    index = first.update(lambda tx: tx.create_index("numbers"))

    def load(tx, prefix):
        for number in range(20_000):
            tx.bind(index, f"{prefix}-{number:08}", 1)

    with first.begin() as one, second.begin() as other:
        load(one, "A")
        load(other, "B")
