"""Uploads count towards neither what a transaction writes nor what a connection claims."""

from harness import MIB, Server, make_objects


def test_small_uploads():
    db = Server().connect()
    file = db.update(lambda tx: tx.create_file("parts"))
    with db.begin() as tx:
        for _ in range(2):
            tx.create(file, bytes(63 * MIB))
        for _ in range(2000):
            upload = db.upload()
            upload.append(bytes(2048))
            tx.create(file, upload)
        tx.abort()


def test_many_claims():
    db = Server(memory="1GiB").connect()
    scattered = make_objects(db, 400_000)[::2]
    with db.claim(scattered[:100_000]), db.claim(scattered[100_000:]):
        db.upload().append(bytes(3 * MIB))
