"""A dump loads even if 0.2.0 had mended one of its pages to nearly 8 MiB."""

import json
from pathlib import Path

from harness import MIB, Server, cli, make_objects, succeed

STUB = 16  # Bytes, as a large object leaves on its page. Each object takes 8 more.


def test_whose_first_objects_were_crowded_off_it():
    server = Server()
    [first] = make_objects(server.connect())
    *lines, part, _ = map(json.loads, succeed(server.cli("dump")).splitlines())
    [line for line in lines if line["type"] == "extent"][-1]["next_serial"] = 1 << 20

    def load(size_of_first_ten):
        sizes = [size_of_first_ten] * 10 + [STUB] * ((8 * MIB - 4096) // (STUB + 8))
        objects = (
            {"type": "object", "file": part["file"], "id": str(first + n), "bytes": "x" * size}
            for n, size in enumerate(sizes)
        )
        Path("dump").write_text("\n".join(map(json.dumps, [*lines, *objects, {"type": "end"}])))
        return cli("load", "dump", f"loaded-{size_of_first_ten}")

    succeed(load(STUB))  # So the page could be stored as it was.
    assert (done := load(2000)).returncode == 0, done.stderr
