"""A signal that comes just before a call's answer takes nothing from the script."""

import signal
import sys
import threading

import strake
from server import HANG_TIME, ServerTest


class LateSignals(ServerTest):
    def setUp(self):
        super().setUp()
        handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
        self.addCleanup(signal.signal, signal.SIGALRM, handler)
        # So that the other thread runs only once this one waits.
        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(HANG_TIME)

    def interrupt(self, action):
        """The action calls its argument and then waits. The server answers right after a signal."""
        waiting = threading.Event()

        def signal_and_thaw():
            waiting.wait()
            signal.raise_signal(signal.SIGALRM)
            self.server.thaw()

        def begin_waiting():
            self.server.freeze()
            waiting.set()

        sender = threading.Thread(target=signal_and_thaw)
        sender.start()
        with self.assertRaises(KeyboardInterrupt) as raised:
            action(begin_waiting)
        sender.join()
        return raised.exception

    def test_news_is_kept(self):
        def give_up(*_):
            # The news arrives while the wait is running this handler.
            self.db.update(lambda tx: tx.write(self.bolt, b"new"))
            self.assertTrue(witness.next(HANG_TIME))
            raise TimeoutError

        db = self.connect()
        watch, witness = db.watch(self.bolt), db.watch(self.bolt)
        signal.signal(signal.SIGALRM, give_up)
        for wait in (lambda: watch.next(HANG_TIME), lambda: next(watch)):
            with self.assertRaises(TimeoutError):
                signal.setitimer(signal.ITIMER_REAL, 0.02)
                wait()
            self.assertEqual([change.object for change in watch.next(5).changes], [self.bolt])

    def test_each_way_to_commit_gives_its_id(self):
        def by_hand(begin_waiting):
            tx = self.db.begin()
            edit(tx, begin_waiting)
            tx.commit()

        def by_block(begin_waiting):
            with self.db.begin() as tx:
                edit(tx, begin_waiting)

        def by_function(begin_waiting):
            self.db.update(lambda tx: edit(tx, begin_waiting))

        def edit(tx, begin_waiting):
            tx.write(self.bolt, tx.id().encode())
            begin_waiting()

        for way in (by_hand, by_block, by_function):
            doubt = self.interrupt(way).__cause__
            self.assertIsInstance(doubt, strake.OutcomeUnknown)
            committed = self.db.outcome(doubt.id).outcome == strake.Outcome.committed
            self.assertEqual(self.read(self.bolt) == doubt.id.encode(), committed)
