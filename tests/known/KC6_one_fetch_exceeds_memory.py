"""What one fetch makes the server hold stays within --memory."""

import json
from pathlib import Path

from harness import HANG_TIME, Server, cli, make_objects, succeed
from operating import serve_instead, stop_with_pages_stored

TINY = bytes(16)  # No larger than a stub, so it stays on its page however full that is.


def test_of_very_full_pages():
    server = Server(memory="1GiB")
    [first] = make_objects(server.connect())
    *lines, _ = map(json.loads, succeed(server.cli("dump")).splitlines())
    [line for line in lines if line["type"] == "extent"][-1].update(pages=256, next_serial=1 << 20)
    Path("dump").write_text("\n".join(map(json.dumps, [*lines, {"type": "end"}])))
    succeed(cli("load", "dump", "loaded"))
    serve_instead(server, "loaded")
    server.url = succeed(cli("url", "loaded"))
    pages = [first + (n << 32) for n in range(1, 41)]
    with server.connect(timeout=HANG_TIME) as db:
        for page in pages:
            db.update(lambda tx, page=page: [tx.create_at(page + n, TINY) for n in range(150_000)])
    stop_with_pages_stored(server)

    server.memory = "128MiB"
    server.start()
    server.connect().view(lambda view: view.prefetch(pages))
    assert server.peak_memory() < 160, f"{server.peak_memory():.0f} MiB under a bound of 128"
