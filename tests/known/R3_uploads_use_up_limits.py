"""Uploads do not count towards what a transaction writes, however many there are."""

from harness import MIB, Server, small_disk


def publish(count, size, beside=0):
    def edit(tx):
        file = tx.create_file("parts")
        for _ in range(2):
            tx.create(file, bytes(beside // 2))
        for length in [2 * MIB] * 64 + [size] * count:
            upload = db.upload()
            upload.append(bytes(length))
            tx.create(file, upload)

    db = Server(folder=small_disk("2G") / "db").connect()  # In memory, since it commits so often.
    db.update(edit)


def test_small_uploads():
    publish(6000, 2048, beside=126 * MIB)


def test_larger_uploads():
    publish(20_000, 2049)
