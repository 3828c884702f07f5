"""A forgotten check-out refuses saves only until its connection checks out again."""

from harness import Server, make_objects


def test_the_file_after_an_object(wider=True):
    def edit(tx):
        tx.require_check_out(number)
        tx.write(part, tx.read(part) + b"+")

    server = Server()
    db = server.connect()
    [part] = make_objects(db)
    file = db.view(lambda view: view.file("parts"))
    server.connect().forget_check_out(db.check_out(part))
    number = db.check_out(files=file) if wider else db.check_out(part)
    db.update(edit)
