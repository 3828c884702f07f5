"""Watches in an event loop, and who made each change."""

import asyncio
import os
import select
import unittest
from unittest import mock

import strake
from server import HANG_TIME, ServerTest


class NewsTest(ServerTest, unittest.IsolatedAsyncioTestCase):
    def save(self, db, **options):
        identity = db.new_transaction_id()
        db.update(lambda tx: tx.write(self.bolt, b"edited"), id=identity, **options)
        return db.outcome(identity).commit

    def test_each_change_has_an_author(self):
        with self.db.watch(self.bolt, within=0) as watch:
            theirs = self.save(self.connect(label="viewer"))
            mine = self.save(self.db, label="drag")
            news = watch.next()
        self.assertEqual(
            [news.author(change) for change in news.changes],
            [
                strake.Author(theirs, "admin", "viewer", own=False),
                strake.Author(mine, "admin", "drag", own=True),
            ],
        )

    def test_select_takes_a_watch(self):
        with self.db.watch(self.bolt) as watch:
            self.assertEqual(select.select([watch], [], [], 0)[0], [])
            self.save(self.connect())
            self.assertEqual(select.select([watch], [], [], HANG_TIME)[0], [watch])

    async def waiting(self, watch):
        task = asyncio.ensure_future(anext(watch, None))
        await asyncio.sleep(0)
        self.assertFalse(task.done())
        return task

    async def test_the_loop_runs_while_a_watch_waits(self):
        with self.db.watch(self.bolt) as watch:
            task = await self.waiting(watch)
            commit = await asyncio.to_thread(self.save, self.connect())
            news = await asyncio.wait_for(task, HANG_TIME)
        self.assertEqual(news.changes, [(commit, self.bolt)])

    async def test_cancelling_loses_no_news(self):
        with self.db.watch(self.bolt) as watch:
            task = await self.waiting(watch)
            commit = self.save(self.db)
            task.cancel()
            await asyncio.wait([task])
            async for news in watch:
                self.assertEqual(news.changes, [(commit, self.bolt)])
                break

    async def test_closing_ends_the_wait(self):
        watch = self.db.watch(self.bolt)
        task = await self.waiting(watch)
        watch.close()
        self.assertIsNone(await asyncio.wait_for(task, HANG_TIME))

    async def test_le3_so_does_a_close_as_the_wait_begins(self):
        def close_first(descriptor):
            watch.close()
            return duplicate(descriptor if reused is None else reused)

        duplicate, pipe = os.dup, os.pipe()
        for end in pipe:
            self.addCleanup(os.close, end)
        for reused in None, pipe[0]:  # Another file may take the descriptor's number.
            watch = self.db.watch(self.bolt)
            with mock.patch("os.dup", close_first):
                self.assertIsNone(await asyncio.wait_for(anext(watch, None), HANG_TIME), reused)
