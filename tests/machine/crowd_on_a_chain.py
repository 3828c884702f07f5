"""Clients that follow one chain of cold pages on a slow disk are answered as one alone would be."""

import itertools
import struct
from concurrent.futures import ThreadPoolExecutor

import strake
from harness import HANG_TIME, MIB, Fault, Server, make_objects, require, within


def test_thirty_clients():
    slow = Fault("slow-read", "pages/images")
    server = Server(memory="128MiB", launcher=slow.launcher)
    with server.connect(timeout=HANG_TIME) as db:
        links = make_objects(db, 1400, bytes(1900))[::4]
        with db.begin() as tx:
            for link, following in itertools.pairwise(links):
                tx.write(link, struct.pack("<Q", following))
        commit = server.status()["commit"]
        for i in range(16):  # More than its memory, so that a restart reads nothing ahead.
            make_objects(db, 10, bytes(MIB), f"filler {i}")

    def stored():
        store = server.status()["store"]
        return store["checkpoint"] >= commit and store["cleaner_lag_bytes"] == 0

    require(within(HANG_TIME, stored), "the pages to be stored")
    server.stop()
    server.start()
    clients = [server.connect(timeout=HANG_TIME) for _ in range(30)]
    views = [db.begin_view() for db in clients]
    before = {db: db.counters().round_trips for db in clients}
    slow.begin()
    with ThreadPoolExecutor(len(views)) as pool:
        list(pool.map(lambda view: view.prefetch(links[:1], strake.Follow()), views))
    # The reads take 16 s, so a fetch that keeps its bound on time is answered in parts.
    trips = [db.counters().round_trips - before[db] for db in clients]
    print("trips:", min(trips), max(trips))
    assert min(trips) > 1, f"{trips} round trips"
