"""Many clients on slow links save at once, and none is ended for the memory that this takes."""

import asyncio
import contextlib
import os
import socket

from leases import unless_the_machine_stalls

import strake
from harness import HANG_TIME, MIB, Server, background, read, write

CROWD = 250


async def pass_on(source, sink, pause):
    with contextlib.suppress(OSError), contextlib.closing(sink):
        while data := await source.read(64 << 10):
            await asyncio.sleep(pause * len(data) / MIB)
            sink.write(data)


async def relay(listener, server):
    """It takes 6 s for each MiB. A `Relay` would need four threads for each connection."""

    async def serve(near_source, near_sink):
        far_source, far_sink = await asyncio.open_connection("127.0.0.1", server.port)
        await asyncio.gather(pass_on(near_source, far_sink, 6), pass_on(far_source, near_sink, 0))

    await (await asyncio.start_server(serve, sock=listener, backlog=CROWD)).serve_forever()


@unless_the_machine_stalls()
def test_each_saves_a_mebibyte():
    server, listener = Server(memory="1GiB"), socket.create_server(("127.0.0.1", 0))
    background(asyncio.run, relay(listener, server))
    url = server.url.replace(server.address, f"127.0.0.1:{listener.getsockname()[1]}")
    other, data = server.connect(), os.urandom(MIB)
    parts = other.update(lambda tx: [tx.create(tx.create_file(f"{n}"), b"") for n in range(CROWD)])
    savers = {part: strake.connect(url, timeout=HANG_TIME) for part in parts}
    for saver in [background(write, db, part, data) for part, db in savers.items()]:
        saver.join()
    lost = sum(db.counters().sessions - 1 for db in savers.values())
    assert lost == 0, (lost, server.log()[:800])
    assert all(read(other, part) == data for part in parts)
