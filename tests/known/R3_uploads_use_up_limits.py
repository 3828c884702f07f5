"""Uploads do not count towards what a transaction writes, however many there are."""

from harness import MIB, Server, small_disk


def publish(count, size, before=lambda tx: None):
    def edit(tx):
        file = tx.create_file("parts")
        before(tx)
        for _ in range(2):
            tx.create(file, bytes(63 * MIB))
        for length in [2 * MIB] * 64 + [size] * count:
            upload = db.upload()
            upload.append(bytes(length))
            tx.create(file, upload)

    db = Server(folder=small_disk("2G") / "db").connect()  # In memory, since it commits so often.
    db.update(edit)


def test_small_uploads():
    publish(6000, 2048)


def test_larger_uploads():
    def lock_the_database(tx):
        for page in range(100, 70_000):
            tx.contains(page << 32)

    publish(6000, 2049, lock_the_database)
