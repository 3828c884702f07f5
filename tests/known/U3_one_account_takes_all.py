"""A greedy account is refused before it shuts out others."""

import contextlib

import strake
from harness import Server, make_objects


def test_connections():
    server = Server(launcher=("prlimit", "--nofile=600"))
    guest, taken = server.account("guest", "read-only"), []
    with contextlib.suppress(strake.Error):
        while len(taken) < 600:
            taken.append(strake.connect(guest, timeout=2))
    done = server.cli("status", "--timeout", 3)
    assert done.returncode == 0, f"the administrator is shut out: {done.stderr}"


def test_watches():
    server = Server(memory="2GiB")
    db = server.connect()
    [part] = make_objects(db)
    guest, taken = server.account("guest", "read-only"), []
    for size in 1 << 17, 1 << 10, 1 << 5, 1:
        with contextlib.suppress(strake.LimitExceeded):
            for _ in range(130):
                taken.append(strake.connect(guest).watch(range(part, part + 2 * size, 2)))
    db.watch(part)


def test_views():
    server = Server()
    db = server.connect(timeout=4)
    parts = make_objects(db, 20_000)[::2]
    guest, taken = server.account("guest", "read-only"), []
    for size in 1000, 200:
        with contextlib.suppress(strake.Error):
            for _ in range(200):
                greedy = strake.connect(guest, timeout=2)
                taken += [greedy.begin_view() for _ in range(size)]
                for view in taken[-size:]:
                    view.find(0)
                taken[-1].share()  # The server hears of them all.
    claim = db.claim(parts)
    db.status_json()
    assert claim.held(), "the editor lost its session and its claim"
