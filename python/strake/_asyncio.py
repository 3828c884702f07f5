"""What `async for news in watch` runs. It is imported only then, since asyncio is slow to load."""

import asyncio
import os

from strake._native import Watch
from strake.errors import Misuse
from strake.values import News


async def next_news(watch: Watch) -> News:
    """Wait for news without blocking the loop. Cancelling it loses none."""
    while not watch.closed():
        try:
            if news := watch.next():
                return news
            await _readable(watch)
        except (Misuse, OSError):
            if not watch.closed():  # Another thread may close it between any two steps.
                raise
    raise StopAsyncIteration


async def _readable(watch: Watch) -> None:
    loop = asyncio.get_running_loop()
    ready = asyncio.Event()
    # A copy stays open, and becomes readable, if the watch is closed meanwhile.
    descriptor = os.dup(watch.fileno())
    try:
        if not watch.closed():  # Or else the number may have been another file's by then.
            loop.add_reader(descriptor, ready.set)
            await ready.wait()
    finally:
        loop.remove_reader(descriptor)
        os.close(descriptor)
