"""A save that requires a newer check-out of what it writes is not refused for a forgotten one."""

from harness import Server, make_objects


def test_taken_on_another_connection(control=False):
    def edit(tx):
        tx.require_check_out(newer)
        tx.write(part, tx.read(part) + b"+")

    server = Server()
    db, tool = server.connect(), server.connect()
    [part] = make_objects(db)
    tool.forget_check_out(db.check_out(part))
    newer = (db if control else tool).check_out(part)
    db.update(edit)
