"""What `async for news in watch` runs. It is imported only then, since asyncio is slow to load."""

import asyncio
import os

from strake._native import Watch
from strake.values import News


async def next_news(watch: Watch) -> News:
    """Wait for news without blocking the loop. Cancelling it loses none."""
    while not watch.closed():
        if news := watch.next():
            return news
        await _readable(watch)
    raise StopAsyncIteration


async def _readable(watch: Watch) -> None:
    loop = asyncio.get_running_loop()
    ready = asyncio.Event()
    # A copy stays open, and becomes readable, if the watch is closed meanwhile.
    descriptor = os.dup(watch.fileno())
    try:
        loop.add_reader(descriptor, ready.set)
        await ready.wait()
    finally:
        loop.remove_reader(descriptor)
        os.close(descriptor)
