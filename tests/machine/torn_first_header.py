"""A power cut as an archive begins its very first file is not damage."""

from pathlib import Path

from harness import Fault, Server, cli, require, within
from operating import flip, serve_instead, stop_with_pages_stored


def test_of_several_blocks():
    pause = Fault("pause", ".log")
    server = Server(launcher=pause.launcher)
    server.connect().update(
        lambda tx: [tx.create(tx.create_file(str(n)), b"") for n in range(1000)]
    )
    stop_with_pages_stored(server)
    pause.begin()
    serve_instead(server, server.folder, "--archive", Path("archive").resolve())
    require(
        within(10, lambda: any(f.stat().st_size > 4096 for f in Path("archive").glob("*/*.log"))),
        "a long header",
    )
    server.kill()
    flip(*Path("archive").glob("*/*.log"), 8)
    assert (done := cli("verify", "archive")).returncode != 12, done.stderr
