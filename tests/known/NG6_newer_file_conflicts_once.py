"""A single attempt that requires another connection's newer check-out of a file is not refused."""

from harness import Server, make_objects


def test_after_a_forget():
    server = Server()
    ana, tool = server.connect(), server.connect()
    [part] = make_objects(tool)
    file = tool.view(lambda view: view.file("parts"))
    tool.forget_check_out(ana.check_out(files=file))
    newer = tool.check_out(files=file)
    with ana.begin() as tx:
        tx.require_check_out(newer)
        tx.write(part, b"Ana")
