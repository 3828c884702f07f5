"""An update that goes on writing while one of its writes is queued just waits."""

from harness import Server, make_objects, require

HOLDER = """
db, rival = strake.connect(url), strake.connect(url)
total, busy, runs = int(sys.argv[1]), int(sys.argv[2]), 0

def edit(tx):
    global runs
    runs += 1
    if runs <= 5:  # Each loss doubles the time for which its locks are safe.
        tx.write(busy, b"b")
        rival.update(lambda other: other.write(busy, b"c"))
    elif runs == 6:
        tx.read_for_update(total)
        print("holding")
        time.sleep(1.5)

db.update(edit)
"""


def test_on_a_busy_connection():
    server = Server()
    db = server.connect()
    [total], [busy] = make_objects(db, file="total"), make_objects(db, file="busy")
    parts = make_objects(db, 12_000, bytes(20))
    db.view(lambda view: view.read_many(parts))
    holder = server.python(HOLDER, total, busy)
    require(holder.stdout.readline() == "holding\n", "a holder of the lock")
    with db.begin() as tx:
        tx.write(total, b"a")
        for one, other in zip(parts[::2], parts[1::2], strict=True):
            tx.write(one, b"x" * 20)
            with db.view() as view:  # It sends two messages, and each tells of a write.
                view.share()
                tx.write(other, b"x" * 20)
