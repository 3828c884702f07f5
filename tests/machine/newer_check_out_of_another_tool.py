"""NG6: a single attempt that requires another connection's newer check-out is not refused."""

import strake
from harness import Server, make_objects


def test_after_a_forget():
    server = Server()
    url = server.account("ana", "read-write")
    ben, ana, tool = server.connect(), strake.connect(url), strake.connect(url)
    [part] = make_objects(ben)
    ben.forget_check_out(ana.check_out(part))
    newer = tool.check_out(part)
    with ana.begin() as tx:
        tx.require_check_out(newer)
        tx.write(part, b"Ana")
