"""An index that is used as a queue keeps its first key a few pages away."""

from harness import Server, require, within
from operating import put

TOOL = """
    first = int(sys.argv[1])
    key = lambda number: (b"%09d" % number).ljust(1000)
    def move_on(tx):
        index, part = tx.index("queue"), tx.lookup("part")
        tx.bind_many(index, {key(number): part for number in range(first, first + 300)})
        for old, _ in tx.scan(index, before=key(max(first - 300, 0))):
            tx.unbind(index, old)
    (db := strake.connect(url)).update(move_on)
    os._exit(0)
"""


def test_its_tools_exit_without_closing():
    server = Server()
    put(server, "")
    server.connect().update(lambda tx: tx.create_index("queue"))
    for first in range(0, 3000, 300):
        require(server.python(TOOL, first).wait() == 0, "the tool to save")

    def pages_to_the_head():
        with server.connect() as db:
            db.view(lambda view: next(view.scan(view.index("queue"))))
            return db.counters().page_misses

    assert within(5, lambda: pages_to_the_head() <= 100), f"{pages_to_the_head()} pages"
