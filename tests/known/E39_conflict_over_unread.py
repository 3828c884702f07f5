"""Updates that touch different objects, or different keys, must not conflict."""

from harness import Server, make_objects


def test_object_between_two_that_were_read():
    server = Server()
    a, b = server.connect(), server.connect()
    [first] = make_objects(a)
    b.update(lambda tx: tx.erase(tx.create_near(first, b"tried")))
    second = a.update(lambda tx: tx.create_near(first, b"second"))
    for _ in range(3):
        a.view(lambda view: view.read_many([first, second]))
    with a.begin() as edit:
        edit.read(first)
        edit.read(second)
        edit.write(first, b"edited")
        b.update(lambda tx: tx.create_near(second, b"new"))


def test_key_beside_those_that_were_read():
    server = Server()
    a, b = server.connect(), server.connect()
    for name in range(20):
        with a.begin() as tx:
            index = tx.create_index(str(name))
            for key in range(10):
                tx.bind(index, f"P-{key}", 1)
        for _ in range(2):
            with a.view() as view:
                view.lookup(index, "P-0")
        with a.begin() as edit:
            for key in range(10):
                edit.lookup(index, f"P-{key}")
            edit.rebind(index, "P-0", 2)
            with b.begin() as other:
                other.bind(index, "Z", 3)
