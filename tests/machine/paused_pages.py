"""While the pages' disk pauses under load, commits go on until the cleaner is near its limit."""

import itertools

from harness import HANG_TIME, MIB, Fault, Server, make_objects

CLEANERS_RESERVE = 32 * MIB


def test_the_log_grows_while_every_cleaner_waits():
    pause = Fault("pause", "pages/images")
    server = Server(launcher=pause.launcher)
    db = server.connect(timeout=HANG_TIME)
    files = [make_objects(db, 200, bytes(1800), f"parts {i}") for i in range(300)]
    turns = itertools.cycle(files)

    def rewrite(count):
        for parts in itertools.islice(turns, count):
            db.update(lambda tx, parts=parts: [tx.write(part, b"1" * 1800) for part in parts])

    def fullness():
        store = server.status()["store"]
        return store["cleaner_lag_bytes"] / store["cleaner_lag_limit_bytes"]

    def pauses_with_room_in_hand():
        """The page file grows ahead in the background, and only while commits keep coming."""
        pause.begin()
        store = server.status()["store"]
        room = store["disk_bytes"] - store["live_bytes"] * 9 / 8 - CLEANERS_RESERVE
        if room >= 0.97 * store["cleaner_lag_limit_bytes"]:
            return True
        pause.end()
        rewrite(10)
        return False

    assert any(pauses_with_room_in_hand() for _ in range(300)), "it keeps too little room in hand"
    while fullness() < 0.9:
        rewrite(10)
    pause.end()
