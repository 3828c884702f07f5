"""Updates that use different keys do not conflict."""

import time

from harness import Server, make_objects


def key(number):
    return (b"%05d" % number).ljust(1000)


def test_a_split_moves_a_key_that_was_read_from_the_cache():
    server = Server()
    db, other = server.connect(), server.connect()
    [part] = make_objects(db)
    for turn in range(40):
        with db.begin() as tx:
            index = tx.create_index(str(turn))
            tx.bind_many(index, {key(number): part for number in (0, 50, 99)})
        wanted = key((0, 50, 99)[turn % 3])
        with server.connect() as reader:
            for _ in range(1 + turn % 4):
                with reader.view() as view:
                    view.lookup(index, wanted)
            with reader.begin() as tx:
                tx.read(part)
                tx.lookup(index, wanted)
                with other.begin() as theirs:
                    theirs.bind_many(index, {key(number): part for number in range(1, 97, 8)})
                time.sleep(0.2)
                tx.write(part, b"edited")
