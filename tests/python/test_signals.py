"""A signal takes nothing from the script, and a handler can end what the script waits for."""

import contextlib
import functools
import itertools
import json
import os
import select
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import strake
from server import HANG_TIME, ServerTest, signal_at_first_wait, wait_until


class LateSignals(ServerTest):
    """The answer arrives while the handler runs."""

    def test_w18_news_is_kept(self):
        def give_up(*_):
            self.db.update(lambda tx: tx.write(self.bolt, b"new"))
            self.assertTrue(witness.next(HANG_TIME))
            raise TimeoutError

        db = self.connect()
        watch, witness = db.watch(self.bolt), db.watch(self.bolt)
        for wait in [lambda: watch.next(HANG_TIME), lambda: next(watch)] * 3:
            with self.assertRaises(TimeoutError), signal_at_first_wait(give_up):
                wait()
            self.assertEqual([change.object for change in watch.next(10).changes], [self.bolt])

    def test_news_that_is_kept_makes_the_descriptor_readable(self):
        def give_up(*_):
            self.db.update(lambda tx: tx.write(self.bolt, b"new"))
            self.assertTrue(witness.next(HANG_TIME))
            raise TimeoutError

        db = self.connect()
        watch, witness = db.watch(self.bolt), db.watch(self.bolt)
        watch.fileno()
        with self.assertRaises(TimeoutError), signal_at_first_wait(give_up):
            watch.next(HANG_TIME)
        self.assertTrue(select.select([watch], [], [], 0)[0])
        self.assertTrue(watch.next())
        self.assertFalse(select.select([watch], [], [], 0)[0])

    def test_w18_each_way_to_commit_gives_its_id(self):
        def give_up(*_):
            self.server.thaw()
            db.status_json()  # By now the server has the commit.
            self.assertEqual(db.outcome(ids[-1]).outcome, strake.Outcome.committed)
            raise TimeoutError

        def edit(tx):
            tx.write(self.bolt, tx.id().encode())
            ids.append(tx.id())
            self.server.freeze()
            stack.enter_context(signal_at_first_wait(give_up))

        def by_hand():
            tx = db.begin()
            edit(tx)
            tx.commit()

        def by_block():
            with db.begin() as tx:
                edit(tx)

        db, ids = self.db, []
        for way in (by_hand, by_block, lambda: db.update(edit)):
            with self.assertRaises(TimeoutError) as raised, contextlib.ExitStack() as stack:
                way()
            self.assertIsInstance(raised.exception.__cause__, strake.OutcomeUnknown)
            self.assertEqual(raised.exception.__cause__.id, ids[-1])
            self.assertEqual(self.read(self.bolt), ids[-1].encode())

    def test_r8_an_append_that_raises_cannot_be_repeated(self):
        def give_up(*_):
            raise TimeoutError

        upload, data = self.db.upload(), bytes(2 << 20)
        # Python runs no handler between these calls, so the signal is due as the append ends.
        steps = [(signal.setitimer, signal.ITIMER_REAL, 1e-6), (sum, range(1_000_000))]
        calls = [functools.partial(*step) for step in [*steps, (upload.append, data)]]
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, give_up))
        with self.assertRaises(TimeoutError):
            list(map(functools.partial.__call__, calls))
        self.assertRaises(strake.Misuse, upload.append, data)

    def lose_claim_to_another(self):
        db = self.connect()
        lost = db.claim(self.bolt)
        self.server.kill()
        self.server.start()
        self.connect().update(lambda tx: tx.write(self.bolt, b"theirs"))
        self.assertEqual(db.view(lambda view: view.read(self.bolt)), b"theirs")
        return db, lost

    def test_bj1_a_claim_that_an_interrupt_drops_leaves_a_lost_one_on_guard(self):
        db, lost = self.lose_claim_to_another()
        handler = signal.signal(signal.SIGINT, signal.default_int_handler)
        self.addCleanup(signal.signal, signal.SIGINT, handler)
        for _ in range(2):  # Before the script has been told of the loss, and after.
            with self.assertRaises(KeyboardInterrupt):
                _ = db.claim(self.bolt), signal.raise_signal(signal.SIGINT)
            self.assertRaises(strake.ClaimLost, db.update, lambda tx: tx.write(self.bolt, b"draft"))
        with db.claim(self.bolt):
            db.update(lambda tx: tx.write(self.bolt, b"merged"))
        self.assertFalse(lost.held())

    def test_an_exception_that_drops_a_claim_revives_no_check_that_its_save_ended(self):
        def merge():
            db.update(lambda tx: tx.write(self.bolt, b"merged"))
            raise TimeoutError

        db, lost = self.lose_claim_to_another()
        self.assertFalse(lost.held())
        with self.assertRaises(TimeoutError):
            _ = db.claim(self.bolt), merge()
        db.update(lambda tx: tx.write(self.bolt, b"painted"))
        self.connect().update(lambda tx: tx.write(self.bolt, b"theirs again"))
        self.assertRaises(strake.ClaimLost, db.update, lambda tx: tx.write(self.bolt, b"draft"))

    def test_a_claim_keeps_the_check_of_a_lost_one_whose_variable_it_takes(self):
        db, claim = self.lose_claim_to_another()
        claim = db.claim(self.bolt)
        self.assertTrue(claim.held())
        self.assertRaises(strake.ClaimLost, db.update, lambda tx: tx.write(self.bolt, b"draft"))
        db.update(lambda tx: tx.write(self.bolt, b"merged"))

    def test_a_lost_claim_that_is_released_still_refuses_an_old_draft(self):
        db, lost = self.lose_claim_to_another()
        with db.claim(self.bolt):
            lost.release()
            self.assertRaises(strake.ClaimLost, db.update, lambda tx: tx.write(self.bolt, b"draft"))
            db.update(lambda tx: tx.write(self.bolt, tx.read(self.bolt) + b", merged"))

    def test_ay1_a_claim_that_raises_leaves_a_lost_one_on_guard(self):
        def give_up(*_):
            raise TimeoutError

        db, lost = self.lose_claim_to_another()
        steps = [(signal.setitimer, signal.ITIMER_REAL, 1e-6), (sum, range(1_000_000))]
        calls = [functools.partial(*step) for step in [*steps, (db.claim, self.bolt)]]
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, give_up))
        for _ in range(10):  # Few of these wait for long enough to run the handler meanwhile.
            with self.assertRaises(TimeoutError):
                list(map(functools.partial.__call__, calls))
        self.assertRaises(strake.ClaimLost, db.update, lambda tx: tx.write(self.bolt, b"draft"))
        self.assertFalse(lost.held())

    def test_a_signal_that_is_due_as_a_commit_ends_in_doubt_gives_its_id(self):
        def give_up(*_):
            raise TimeoutError

        def signal_and_break():
            armed.acquire()
            # While this holds the interpreter's lock, the commit's wait cannot run the handler.
            signal.raise_signal(signal.SIGALRM)
            os.kill(self.server.process.pid, signal.SIGKILL)
            sum(range(1_000_000))

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, give_up))
        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        tx, armed = self.db.begin(), threading.Lock()
        tx.write(self.bolt, b"new")
        own = tx.id()
        self.server.freeze()
        armed.acquire()
        with ThreadPoolExecutor() as pool, self.assertRaises(TimeoutError) as raised:
            pool.submit(signal_and_break)
            sys.setswitchinterval(HANG_TIME)  # So the other thread runs only once the commit waits.
            armed.release()
            tx.commit()
        self.assertIsInstance(raised.exception.__cause__, strake.OutcomeUnknown)
        self.assertEqual(raised.exception.__cause__.id, own)

    def test_r9_an_inner_commits_id_does_not_pass_for_the_outer_ones(self):
        def give_up(*_):
            raise TimeoutError

        def inner(tx):
            ids.append(tx.id())
            tx.write(self.bolt, b"inner")
            self.server.freeze()
            stack.enter_context(signal_at_first_wait(give_up))

        def pass_on(_):
            raise doubt

        ids = []
        with self.assertRaises(TimeoutError) as raised, contextlib.ExitStack() as stack:
            self.db.update(lambda _: self.db.update(inner))
        self.server.thaw()
        cause = raised.exception.__cause__
        self.assertIsInstance(cause, strake.OutcomeUnknown)
        self.assertRaises(strake.Misuse, self.db.outcome, cause.id)
        doubt = cause.__cause__
        self.assertEqual(doubt.id, ids[-1])

        with self.assertRaisesRegex(strake.Misuse, doubt.id) as raised:
            self.db.update(pass_on)
        self.assertIs(raised.exception.__cause__, doubt)

    def test_la2_calls_on_check_outs_and_revisions_give_their_ids(self):
        def give_up(*_):
            raise TimeoutError

        def state():
            return other.check_outs(), [info.revision for info in other.revisions()]

        db, other = self.db, self.connect()
        numbers = [other.check_out(self.bolt) for _ in range(3)]
        other.create_revision("A")
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, give_up))
        # Python runs no handler between these calls, so the signal is due as the last one ends.
        steps = [(signal.setitimer, signal.ITIMER_REAL, 1e-6), (sum, range(1_000_000))]
        for last in [
            (db.check_out, self.bolt),
            (db.check_in, numbers[0]),
            (db.break_check_out, numbers[1]),
            (db.forget_check_out, numbers[2]),
            (db.create_revision, "B"),
            (db.drop_revision, "A"),
        ]:
            before = state()
            calls = [functools.partial(*step) for step in [*steps, last]]
            with self.assertRaises(TimeoutError) as raised:
                list(map(functools.partial.__call__, calls))
            doubt = raised.exception.__cause__
            outcome = db.outcome(doubt.id).outcome if doubt else strake.Outcome.aborted
            self.assertEqual(outcome == strake.Outcome.committed, state() != before, last)

    def test_md9_no_handler_can_run_between_a_revisions_commit_and_its_return(self):
        entered = []
        sys.setprofile(lambda frame, event, _: event == "call" and entered.append(frame.f_code))
        self.db.create_revision("A")
        sys.setprofile(None)
        self.assertEqual(entered, [])


class HiddenWaits(ServerTest):
    def test_r2_a_wait_of_the_librarys_own_fails_the_transaction_too(self):
        def give_up(*_):
            raise TimeoutError

        uploads = [self.db.upload() for _ in range(65)]
        for upload in uploads:
            upload.append(bytes(2 << 20))
        tx = self.db.begin()
        for upload in uploads[:-1]:
            tx.write(self.bolt, upload)
        # The transaction has no room left for this one's end, which a hidden commit stores.
        self.server.freeze()
        with self.assertRaises(TimeoutError), signal_at_first_wait(give_up):
            tx.write(self.bolt, uploads[-1])
        self.server.thaw()
        self.assertRaises(strake.Unavailable, tx.commit)


class ShortWaits(ServerTest):
    def test_b2_a_signal_between_runs_starts_no_other(self):
        def give_up(*_):
            self.server.start()
            db.status_json()  # So the wait for a session ends well.
            raise TimeoutError

        def lose(tx):
            runs.append(tx.id())
            if len(runs) == 1:
                self.fail_with_the_server(tx)
                stack.enter_context(signal_at_first_wait(give_up))

        db, runs = self.connect(), []
        with self.assertRaises(TimeoutError), contextlib.ExitStack() as stack:
            db.update(lose)
        self.assertEqual(len(runs), 1)

    def test_b5_a_loop_in_c_over_many_short_waits_is_interrupted(self):
        db, after_the_signal = self.connect(), iter([()] * 10_000)
        with (
            self.assertRaises(KeyboardInterrupt),
            signal_at_first_wait(signal.default_int_handler) as sent,
        ):
            until_the_signal = iter(functools.partial(tuple, sent), (signal.SIGALRM,))
            calls = itertools.chain(until_the_signal, after_the_signal)
            list(itertools.starmap(db.status_json, calls))
        self.assertTrue(list(after_the_signal))


class Closing(ServerTest):
    def test_e36_a_handler_ends_a_watch(self):
        for what in ("watch", "connection"):
            db = self.connect()
            watch = db.watch(self.bolt)
            target = watch if what == "watch" else db
            with signal_at_first_wait(lambda *_, target=target: target.close()):
                self.assertEqual(list(watch), [])

    def test_r4_a_handler_closes_an_upload_whose_thread_waits_for_this_one(self):
        output = self.script(f"""
            import signal, threading
            from server import signal_at_first_wait
            def publish():
                try:
                    tx.write({self.bolt}, upload)
                except strake.Misuse:
                    print("refused")
            def close(*_):
                worker.start()  # It returns once that thread waits.
                db.close()
                os.kill({self.server.process.pid}, signal.SIGCONT)
            upload, tx, worker = db.upload(), db.begin(), threading.Thread(target=publish)
            os.kill({self.server.process.pid}, signal.SIGSTOP)
            while "stopped" not in open("/proc/{self.server.process.pid}/status").read():
                pass
            try:
                with signal_at_first_wait(close):
                    tx.read_for_update({self.bolt})
            except strake.Misuse:
                worker.join()
                print("ended")
        """)
        self.assertEqual(output, "refused\nended\n")

    def test_ae1_a_handler_ends_a_transactions_wait(self):
        for what in ("transaction", "connection"):
            for begin in (strake.Database.begin_view, strake.Database.begin):
                db = self.connect()
                tx = begin(db)
                target = tx if what == "transaction" else db
                self.server.freeze()
                try:
                    with signal_at_first_wait(lambda *_, target=target: target.close()):
                        self.assertRaises(strake.Misuse, tx.read, self.bolt)
                finally:
                    self.server.thaw()

    def test_ae1_but_lets_a_commit_finish(self):
        def close(*_):
            tx.close()
            self.server.thaw()

        tx = self.db.begin()
        tx.write(self.bolt, b"saved")
        self.server.freeze()
        with signal_at_first_wait(close):
            tx.commit()
        self.assertEqual(self.read(self.bolt), b"saved")

    def test_ak1_a_function_whose_wait_it_ends_is_not_rerun(self):
        def work(tx):
            runs.append(tx)
            if len(runs) == 1:
                target = tx if what == "transaction" else db
                with (
                    contextlib.suppress(*caught),
                    self.server.frozen(),
                    signal_at_first_wait(lambda *_: target.close()),
                ):
                    tx.read(self.bolt)
            elif way == "update":
                tx.erase(self.bolt)

        for case in itertools.product(
            ("transaction", "connection"), ("view", "update"), ([], [strake.Misuse])
        ):
            what, way, caught = case
            db, runs = self.connect(), []
            self.assertRaises(strake.Misuse, getattr(db, way), work)
            self.assertEqual(len(runs), 1, case)
        self.assertEqual(self.read(self.bolt), b"bolt")

    def test_ak1_nor_is_an_update_that_is_closed_after_it_has_failed(self):
        def edit(tx):
            runs.append(tx)
            if len(runs) == 1:
                self.fail_with_the_server(tx)
                self.server.start()
                tx.close()

        runs = []
        self.assertRaises(strake.Misuse, self.connect(timeout=1e9).update, edit)
        self.assertEqual(len(runs), 1)

    def test_ap1_nor_one_that_is_closed_between_runs(self):
        def cancel(*_):
            runs[0].close()
            self.server.start()

        def edit(tx):
            runs.append(tx)
            if len(runs) == 1:
                self.fail_with_the_server(tx)
                stack.enter_context(signal_at_first_wait(cancel))
            tx.erase(self.bolt)

        db, runs = self.connect(timeout=1e9), []
        with contextlib.ExitStack() as stack:
            self.assertRaises(strake.Misuse, db.update, edit)
        self.assertEqual(len(runs), 1)
        self.assertEqual(self.read(self.bolt), b"bolt")

    def test_at1_a_close_that_comes_as_the_rerun_begins_saves_nothing(self):
        def edit(tx):
            runs.append(tx)
            if len(runs) == 1:
                self.fail_with_the_server(tx)
                self.server.start()
            else:
                runs[0].close()  # As a handler does that Python runs on entering the function.
            tx.erase(self.bolt)

        runs = []
        self.assertRaises(strake.Misuse, self.connect(timeout=1e9).update, edit)
        self.assertEqual(len(runs), 2)
        self.assertEqual(self.read(self.bolt), b"bolt")

    def test_ak1_a_handler_ends_a_functions_wait_for_a_session(self):
        connections = {way: self.connect(timeout=1e9) for way in ("view", "update")}
        open_views = [db.begin_view() for db in connections.values()]
        self.server.kill()
        for (way, db), view in zip(connections.items(), open_views, strict=True):
            self.assertRaises(strake.Unavailable, view.read, self.bolt)
            with signal_at_first_wait(lambda *_, db=db: db.close()):
                self.assertRaises(strake.Misuse, getattr(db, way), self.fail)

    def test_ak1_but_lets_an_updates_commit_finish(self):
        def close(*_):
            self.server.thaw()
            db.close()

        def edit(tx):
            tx.write(self.bolt, b"saved")
            self.server.freeze()
            stack.enter_context(signal_at_first_wait(close))

        db = self.connect()
        with contextlib.ExitStack() as stack:
            db.update(edit)
        self.assertEqual(self.read(self.bolt), b"saved")

    def test_am1_no_commit_begins_once_a_connection_has_let_go_of_a_lost_claim(self):
        def save(*_):
            self.server.thaw()
            self.assertRaises(strake.Misuse, tx.commit)

        db = self.connect()
        claims = [db.claim(self.bolt)]
        self.server.kill()
        self.server.start()
        nut = self.connect().update(lambda tx: tx.create_near(self.bolt, b"nut"))
        self.connect().update(lambda tx: tx.write(self.bolt, b"theirs"))
        claims.append(db.claim(nut))  # Releasing this one waits for the server.
        tx = db.begin()
        tx.write(self.bolt, b"draft")
        self.server.freeze()
        with signal_at_first_wait(save):
            db.close()
        self.assertEqual(self.read(self.bolt), b"theirs")

    def test_ay2_held_is_false_if_the_claim_is_released_while_it_waits_its_turn(self):
        def release(*_):
            claim.release()
            self.server.thaw()

        def ask():
            while claim.held():
                pass

        claim = self.db.claim(self.bolt)
        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(HANG_TIME)  # So this thread goes on only once the other waits.
        self.server.freeze()
        with ThreadPoolExecutor(1) as pool:
            other = pool.submit(ask)
            with signal_at_first_wait(release):
                ask()
            other.result(HANG_TIME)

    def test_e36_every_follower_of_a_watch_ends(self):
        watch = self.db.watch(self.bolt)
        with ThreadPoolExecutor(4) as pool:
            followers = [pool.submit(list, watch) for _ in range(4)]
            wait_until(lambda: all(follower.running() for follower in followers))
            for _ in range(5):  # Each poll gets its turn among them.
                self.assertFalse(watch.next())
            watch.close()
            self.assertEqual([follower.result(HANG_TIME) for follower in followers], [[]] * 4)

    def test_e36_ctrl_c_does_not_wait_to_leave_a_block(self):
        db = self.connect(timeout=1e9)
        self.addCleanup(self.server.thaw)
        with self.assertRaises(KeyboardInterrupt), db.upload() as upload, db.claim(self.bolt):
            upload.append(bytes(5 << 20))
            self.server.freeze()
            raise KeyboardInterrupt

    def test_e36_ctrl_c_does_not_wait_for_a_thread_that_shares_the_view(self):
        def share(view):
            self.server.freeze()
            reads.append(pool.submit(view.read, self.bolt))
            wait_until(lambda: db.counters().page_misses > 0)
            raise KeyboardInterrupt

        db, reads = self.connect(timeout=1e9), []
        with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
            stack.callback(self.server.thaw)
            self.assertRaises(KeyboardInterrupt, db.view, share)
            error = reads[0].exception(HANG_TIME)
        self.assertIsInstance(error, strake.Unavailable)
        db.status_json()
        self.assertEqual(db.counters().sessions, 1)  # The wait did not outlast the lease.

    def test_e45_a_connection_takes_what_it_made(self):
        with strake.connect(self.server.url) as db:
            claim, watch, upload, tx = (
                db.claim(self.bolt),
                db.watch(self.bolt),
                db.upload(),
                db.begin(),
            )
            tx.write(self.bolt, b"late")
        self.assertFalse(claim.held())
        for use in (watch.next, upload.size, tx.commit):
            self.assertRaises(strake.Misuse, use)
        self.db.update(lambda tx: tx.write(self.bolt, b"free"))

    def test_e45_an_update_does_not_commit_after_its_connection_has_closed(self):
        def edit(tx):
            tx.erase(self.bolt)
            db.close()

        db = self.connect()
        self.assertRaises(strake.Misuse, db.update, edit)
        self.assertEqual(self.read(self.bolt), b"bolt")

    def test_bj2_a_function_that_fails_with_its_server_and_is_closed_raises_misuse(self):
        def work(tx):
            try:
                self.server.kill()
                tx.read(self.bolt)
            finally:
                with ThreadPoolExecutor(1) as pool:
                    pool.submit(db.close).result(HANG_TIME)

        for way in ("view", "update"):
            db = self.connect(timeout=1e9)
            self.assertRaises(strake.Misuse, getattr(db, way), work)
            self.server.start()

    def test_bj2_but_its_own_exception_passes_through(self):
        def work(_):
            db.close()
            raise KeyError

        db = self.connect()
        self.assertRaises(KeyError, db.update, work)

    def test_ab6_a_connection_takes_the_transaction_of_a_running_function(self):
        def transactions():
            status = json.loads(self.db.status_json())
            return status["counters"]["open_transactions"] + len(status["snapshots"])

        def work(tx):
            tx.read(self.bolt)
            wait_until(lambda: transactions() == 1)
            with ThreadPoolExecutor(1) as pool:
                pool.submit(db.close).result(HANG_TIME)
            self.assertRaises(strake.Misuse, tx.read, self.bolt)
            wait_until(lambda: transactions() == 0)
            ran.append(way)

        ran = []
        for way in ("view", "update"):
            db = self.connect()
            self.assertRaises(strake.Misuse, getattr(db, way), work)
        self.assertEqual(ran, ["view", "update"])

    def test_ab6_ctrl_c_in_a_finalizers_wait_is_raised_once(self):
        def drop(_):
            with signal_at_first_wait(signal.default_int_handler):
                uploads.clear()
                went_on()

        def went_on():
            for _ in range(100):
                pass
            ran.append(True)

        def drop_last(_):
            stack.enter_context(signal_at_first_wait(signal.default_int_handler))
            _unclosed = uploads.pop()

        ran = []
        for function in (None, drop, drop_last):
            db = self.connect(timeout=1e9)
            uploads = [db.upload()]
            uploads[0].append(bytes(3 << 20))
            with self.server.frozen(), contextlib.ExitStack() as stack:
                self.assertRaises(KeyboardInterrupt, db.update if function else drop, function)
        self.assertEqual(ran, [])


class AtExit(ServerTest):
    def test_e36_a_finalizer_closes_a_watch_that_a_daemon_follows(self):
        output = self.script("""
            import sys, threading
            class Follower:
                def __init__(self):
                    self.watch = db.watch(db.view(lambda view: view.lookup("bolt")))
                    sys.setswitchinterval(60)  # So that start() returns once the thread waits.
                    threading.Thread(target=list, args=[self.watch], daemon=True).start()
                def __del__(self, write=os.write):
                    self.watch.close()
                    write(1, b"closed")
            follower = Follower()
        """)
        self.assertEqual(output, "closed")

    def test_e36_a_finalizer_uses_an_index_and_gets_its_errors(self):
        self.script("""
            class Saver:
                def __del__(self, db=db, missing=strake.NotFound):
                    with db.begin() as tx:
                        tx.bind(tx.create_index("saved"), tx.id(), tx.lookup("bolt"))
                        try:
                            tx.unbind("nut")
                        except missing:
                            tx.write(tx.lookup("bolt"), b"%d" % len(list(tx.indexes())))
            saver = Saver()
        """)
        self.assertEqual(self.read(self.bolt), b"1")
