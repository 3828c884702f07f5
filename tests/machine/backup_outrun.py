"""A backup finishes though pages change faster than it can copy them."""

import itertools
import json
import subprocess
from pathlib import Path

from harness import BIN, MIB, Server, cli, expect_good_end, succeed, without_anchors
from relay import Relay

# In a process of its own, so that it does not slow the relay down.
EDITOR = """
import itertools, json
db = strake.connect(url)
batches = json.load(open("batches"))
for turn in itertools.count():
    some = batches[turn % len(batches)]
    with db.begin() as tx:
        tx.prefetch(some)
        for id in some:
            tx.write(id, turn.to_bytes(4, "big"))
    if turn == 0:
        print("editing")
"""


def test_edits_outrun_the_link():
    without_anchors()
    server = Server(memory="16MiB")
    db = server.connect()
    file = db.update(lambda tx: tx.create_file("parts"))

    def alone_on_a_page(tx):
        for _ in range(4):
            tx.reserve(file, 2000)
        return tx.create(file, b"part")

    batches = [db.update(lambda tx: [alone_on_a_page(tx) for _ in range(2000)]) for _ in range(25)]
    Path("batches").write_text(json.dumps(batches))
    editor = server.python(EDITOR)
    assert editor.stdout.readline() == "editing\n"
    relay = Relay(server)
    relay.rate["down"] = MIB // 2
    command = [BIN / "strake", "backup", "backup", "--url", relay.url]
    backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    expect_good_end(backup, 50)
    assert editor.poll() is None, editor.stdout.read()
    editor.kill()
    editor.wait()

    server.stop()
    server.folder = Path("restored").resolve()
    succeed(cli("restore", "backup", server.folder))
    server.start()
    with server.connect().begin_view() as view:
        values = []
        for some in batches:
            view.prefetch(some)
            values.append({bytes(view.read(id)) for id in some})
    assert all(len(some) == 1 for some in values), "it has part of a commit"
    turns = sorted(int.from_bytes(value, "big") for [value] in values if value != b"part")
    assert turns
    assert all(b == a + 1 for a, b in itertools.pairwise(turns)), f"it lacks a commit: {turns}"
