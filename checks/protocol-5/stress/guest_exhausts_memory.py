#!/usr/bin/env python3
"""One read-only account, against --memory 512MiB. Right outcome: the guest is ended or slowed, and
the server stays near its bound. The script kills the server at 3 GiB, as a cgroup would sooner.
  (default)   six 8 MB messages that adopt ids, while 20 other sessions hold ids of that extent
  --anchors   it anchors and ends views, and never makes a request
  --status    it asks for the status over and over, and does not read
  --copies    eight connections say that they cache pages that do not exist
Control: ids of no extent that others hold; a Ping with each message; it reads each status;
the same pages each time."""
from common import *
import strake

def body():
    server = Server("--memory", "512MiB", most_rss=3 << 30)
    editor = Editor(server.url); editor.start()
    url = server.account("guest", "read-only")
    guest, note = Wire(url), ""
    began = time.time()
    try:
        if "--anchors" in sys.argv:
            keys = range(1, 1001)
            frame = guest.message(NOTHING, anchored=keys, ended=keys[::-1])
            guest.sent -= 1
            while time.time() < began + 70 and server.alive():
                guest.call(PING, anchored=keys, ended=keys[::-1]) if CONTROL else guest.put(frame)
                if CONTROL and time.time() > began + 20: break
        elif "--copies" in sys.argv:
            guests = [Wire(url) for _ in range(8)]
            for other in guests: other.call(PING, anchored=[1])
            for n in range(2000):
                for g, other in enumerate(guests):
                    first = 0 if CONTROL else (g * 2000 + n) * 1024
                    other.call(fetch(1, [], upkeep=[want(run * 64, current_at=0) for run in range(first, first + 1024)]))
        elif "--status" in sys.argv:
            yard = [strake.connect(server.url, label=f"workstation {i:<150}") for i in range(2000)]
            for _ in range(100 if CONTROL else 8000):
                guest.call(STATUS) if CONTROL else guest.send(STATUS)
            time.sleep(0 if CONTROL else 6)
        else:
            others = [strake.connect(server.url) for _ in range(20)]
            for db in others: db.update(lambda tx: tx.create(editor.file, b"bracket"))
            page = 0 if CONTROL else editor.object >> 32
            guest.send(PING, begun=[begin(1)], progress=[progress(1, adopted=[on_page(page, [(1000, 1000)])] * 500_000)])
            for more in range(2, 7):
                guest.send(PING, begun=[begin(more)], progress=[progress(more, adopted=[on_page(page, [(1000, 1000)])] * 500_000)])
            time.sleep(8)
    except (OSError, Refused) as error:
        note = f"; the guest met {error!r}"
    story = editor.finish()
    print(*editor.errors[:2], sep="\n")
    return (server.peak < 1 << 30 and server.alive() and editor.kept_claim,
            f"peak {server.peak >> 20} MiB resident under --memory 512MiB"
            f"{', killed by the script' if server.ran_away else ''}, after {time.time() - began:.0f} s; {story}{note}")

main(body)
