"""Changes to different keys do not conflict."""

from harness import Server, repeat


def test_import_beside_editors():
    server = Server()
    db = server.connect()
    index = db.update(lambda tx: tx.create_index("numbers"))

    def add(tx, file, count):
        for kind in range(count):
            part = tx.create(file, b"part")
            tx.bind(index, f"TYPE{kind % 3} {part}", part)

    files = db.update(lambda tx: [tx.create_file(str(name)) for name in range(11)])
    for file in files[1:]:
        repeat(server.connect().update, lambda tx, file=file: add(tx, file, 3), pause=0.05)
    for _ in range(3):
        with db.begin() as tx:
            add(tx, files[0], 40_000)
