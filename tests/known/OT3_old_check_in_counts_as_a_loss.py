"""A check-out that another tool has checked in refuses no save, however long ago that was."""

from harness import Server, make_objects, write


def test_after_4096_more():
    server = Server()
    ana, ben, tool = (server.connect() for _ in range(3))
    part, other = make_objects(ana, 2)
    tool.check_in(ana.check_out(part))
    for _ in range(4096):
        tool.check_in(ben.check_out(other))
    write(ana, part, b"Ana")
