"""A backup finds rot, even in a page that the server has cached."""

from harness import Server, make_objects, require, within


def test_cached_page():
    server = Server()
    db = server.connect()
    make_objects(db, data=b"keel plate", file="keel")
    make_objects(db, 20_000, bytes(1800))
    images = server.folder / "pages/images"
    require(within(20, lambda: b"keel plate" in images.read_bytes()), "the page on the disk")
    with images.open("r+b") as file:
        file.seek(file.read().index(b"keel plate"))
        file.write(b"p")
    backup = server.cli("backup", "backup")
    mended = b"keel plate" in images.read_bytes()
    assert backup.returncode == 12 or server.status()["problems"] or mended, "nothing is reported"
