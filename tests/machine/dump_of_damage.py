"""KD10: a dump has all that damage has left, and says what it lacks."""

import json
from pathlib import Path

from harness import HANG_TIME, MIB, Server, cli, make_objects, read, replace_stored
from operating import serve_instead, stop_with_pages_stored

INCOMPLETE = 23


def salvage(server, text):
    """Damages the page with that text. Returns the losses, and a client of the loaded dump."""
    stop_with_pages_stored(server)
    replace_stored(server, text, text.upper())
    server.start()
    done = server.cli("dump")
    assert done.returncode == INCOMPLETE, done.stderr
    lines = map(json.loads, done.stdout.splitlines())
    losses = [line["what"] for line in lines if line["type"] == "lost"]
    assert done.stderr.count("the dump lacks") == len(losses) > 0
    Path("dump").write_text(done.stdout)
    assert cli("load", "dump", "loaded").returncode == INCOMPLETE
    serve_instead(server, "loaded")
    server.url = cli("url", "loaded").stdout.strip()
    return losses, server.connect(timeout=HANG_TIME)


def test_objects():
    server = Server()
    with server.connect(timeout=HANG_TIME) as db:
        parts = make_objects(db, 20, bytes(1500))
        db.update(lambda tx: tx.patch(parts[10], 0, b"the keel"))
    [loss], db = salvage(server, b"the keel")
    low, _, high = loss.split(":")[0].split()[-3:]
    lost = [part for part in parts if read(db, part) is None]
    assert parts[10] in lost and len(lost) <= 5
    assert lost == [part for part in parts if int(low) <= part <= int(high)]


def test_the_end_of_a_large_object():
    server = Server()
    with server.connect(timeout=HANG_TIME) as db:
        [drawing] = make_objects(db, data=bytes(3 * MIB) + b"the keel")
        [mast] = make_objects(db, data=b"the mast", file="rigging")
    [loss], db = salvage(server, b"the keel")
    assert loss.startswith(f"object {drawing}:")
    assert (read(db, drawing), read(db, mast)) == (None, b"the mast")


def test_keys():
    server = Server()
    keys = [f"{number:04} bolt {number}." for number in range(3000)]
    with server.connect(timeout=HANG_TIME) as db:
        [part] = make_objects(db)
        with db.begin() as tx:
            index = tx.create_index("bolts")
            for key in keys:
                tx.bind(index, key, part)
    [loss], db = salvage(server, b"bolt 1500.")
    _, _, _, low, _, high, *_ = loss.split('"')
    left = db.view(lambda view: [key for key in keys if view.lookup(index, key) == part])
    assert left == [key for key in keys if not low <= key < high]
    assert 2500 < len(left) < 3000


def test_the_names_of_files():
    server = Server()
    with server.connect(timeout=HANG_TIME) as db:
        [mast] = make_objects(db, data=b"the mast", file="the rigging")
    [loss], db = salvage(server, b"the rigging")
    assert loss.startswith("the names of files")
    assert read(db, mast) == b"the mast"


def test_the_names_of_indexes():
    server = Server()
    with server.connect(timeout=HANG_TIME) as db:
        [part] = make_objects(db)
        index = db.update(lambda tx: tx.create_index("all bolts"))
        db.update(lambda tx: tx.bind(index, "bolt 7", part))
        db.update(lambda tx: tx.bind(tx.create_index("nuts"), "nut 1", part))
        db.update(lambda tx: tx.drop_index("nuts"))
    [loss], db = salvage(server, b"all bolts")
    assert loss.startswith("the names of indexes")
    assert db.view(lambda view: view.lookup(index, "bolt 7")) == part
    assert "nut 1" not in Path("dump").read_text()
