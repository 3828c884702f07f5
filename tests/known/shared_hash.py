"""Two keys with one hash, of which the first is lost."""

import ctypes
import itertools

from harness import Server, make_objects, places_of, succeed
from operating import flip, stop_with_pages_stored


def keys_of_one_bucket(index):
    hash_of, seen = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed, {}
    keys = (b"frame %07d" % number for number in itertools.count())
    for key in keys:
        bucket = hash_of(key, ctypes.c_size_t(len(key)), ctypes.c_uint64(index))  # Its low 32 bits.
        if seen.setdefault(bucket, key) != key:
            break
    return seen[bucket], key


def expect_a_lost_key_to_outlast_its_twin(*, unbound_again):
    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    index = db.update(lambda tx: tx.create_index("frames"))
    lost, later = keys_of_one_bucket(index)
    db.update(lambda tx: tx.bind(index, lost, part))
    stop_with_pages_stored(server)
    damage = server.folder / "pages/images", *places_of(server, lost)
    flip(*damage)
    server.start()
    succeed(server.cli("lost", "--erase"))
    db.update(lambda tx: tx.bind(index, later, part))
    if unbound_again:
        db.update(lambda tx: tx.unbind(index, later))
    flip(*damage)
    done = server.cli("lost", "--put-back")
    assert done.returncode or db.view(lambda view: view.lookup(index, lost)), done.stdout
