"""Mistakes that a script can make. None may crash the interpreter or give a wrong answer."""

import collections.abc
import contextlib
import gc
import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import strake
from server import HANG_TIME, ServerTest, signal_at_first_wait


class Lifetimes(ServerTest):
    def test_what_is_kept_past_its_transaction(self):
        view, data, scan = self.db.view(lambda v: (v, v.read(self.bolt), v.scan(self.file)))
        tx = self.db.update(lambda tx: tx)
        self.db.close()
        gc.collect()
        self.assertEqual(data, b"bolt")
        self.assertRaises(strake.Misuse, view.read, self.bolt)
        self.assertRaises(strake.Misuse, next, scan)
        self.assertRaises(strake.Misuse, tx.commit)
        self.assertRaises(strake.Misuse, self.db.begin)

    def test_bt1_an_update_is_rerun_if_its_workers_upload_went_with_the_session(self):
        part, swept = bytes(3 << 20), []

        def save(tx):
            with ThreadPoolExecutor(1) as pool:
                upload = pool.submit(self.db.upload).result()
            upload.append(part)
            if not swept:
                swept.append(True)
                self.server.kill()
                self.server.start()
                self.connect().upload().append(part)
            upload.append(part)
            tx.write(self.bolt, upload)

        self.db.update(save)
        self.assertEqual(len(self.read(self.bolt)), 2 * len(part))

    def test_a_scan_keeps_its_transaction_and_connection(self):
        for begin in (strake.Database.begin, strake.Database.begin_view):
            scan = begin(strake.connect(self.server.url)).scan(self.file)
            gc.collect()
            self.assertEqual(list(scan), [(self.bolt, b"bolt")])
            self.assertEqual(list(scan), [])

    def test_a_function_that_would_run_later_is_refused(self):
        def generator(tx):
            yield tx.erase(self.bolt)

        async def async_generator(tx):  # E12
            yield tx.erase(self.bolt)

        for function in (generator, async_generator):
            self.assertRaises(strake.Misuse, self.db.update, function)

    def test_bj3_so_is_one_whose_result_only_behaves_like_theirs(self):
        class Awaitable:
            def __init__(self, tx):
                self.tx = tx

            def __await__(self):
                yield self.tx.lookup("bolt")

        class Generator(collections.abc.Generator):  # As a compiled one is.
            __init__ = Awaitable.__init__
            send = throw = None

        class AsyncGenerator(collections.abc.AsyncGenerator):
            __init__ = Awaitable.__init__
            asend = athrow = None

        for run in (self.db.update, self.db.view):
            for function in (Awaitable, Generator, AsyncGenerator):
                with self.subTest(run=run, function=function):
                    self.assertRaises(strake.Misuse, run, function)
            self.assertEqual(list(run(lambda tx: iter([tx.read(self.bolt)]))), [b"bolt"])
            self.assertIs(run(lambda _: Awaitable), Awaitable)

    def test_a_closed_transaction_does_not_commit(self):
        def edit(tx):
            tx.erase(self.bolt)
            tx.close()

        self.assertRaises(strake.Misuse, self.db.update, edit)
        with self.assertRaises(strake.Misuse), self.db.begin() as tx:  # E52
            edit(tx)
        self.assertEqual(self.read(self.bolt), b"bolt")

    def test_objects_come_only_from_the_library(self):
        for kind in (strake.View, strake.Database, strake.Scan, strake.View.__base__):
            self.assertRaises(TypeError, kind)
            self.assertRaises(TypeError, kind.__new__, kind)
            self.assertRaises(TypeError, type, "Mine", (kind,), {})
        self.assertRaises(TypeError, setattr, self.db.view(), "__class__", strake.Database)

    def test_wrong_arguments(self):
        values = [None, -1, 0, 2**64 - 1, 2**70, float("nan"), "\ud800", b"", [None], self.bolt]
        calls = [c for n in range(4) for c in itertools.product(values, repeat=n)]
        for make in (self.db.begin, self.db.upload, lambda: self.db):
            for name in sorted(set(dir(make())) - set(dir(object)) - {"close", "__exit__"}):
                target = make()
                for arguments in calls if callable(getattr(target, name)) else []:
                    for method in (getattr(target, name), getattr(type(target), name)):
                        with contextlib.suppress(strake.Error, TypeError, ValueError, BufferError):
                            method(*arguments)
                if target is not self.db:
                    target.close()
        self.assertEqual(self.read(self.bolt), b"bolt")

    def test_a_wrong_call_does_not_show_the_url(self):
        for options in ({"timeout": "1"}, {"label": 1}, {"cache_bytes": -1}, {"timeuot": 1}):
            with self.assertRaises((TypeError, ValueError)) as raised:
                strake.connect(self.server.url, **options)
            self.assertNotIn(self.server.address, str(raised.exception))


class Threads(ServerTest):
    def test_share_a_transaction_until_it_ends_under_them(self):
        ids = self.db.update(lambda tx: [tx.create(self.file, b"%2000d" % n) for n in range(400)])
        laps = threading.Semaphore(0)

        def work(view):
            with self.assertRaises(strake.Misuse):
                while True:
                    for n, object_id in enumerate(ids):
                        self.assertEqual(int(view.read(object_id)), n)
                    next(view.scan(self.file))
                    view.release()
                    laps.release()

        def start(view):
            workers = [pool.submit(work, view) for _ in range(4)]
            for _ in range(8):
                self.assertTrue(laps.acquire(timeout=HANG_TIME))
            return workers

        db = self.connect(cache_bytes=0)
        with ThreadPoolExecutor(4) as pool:
            for run in (db.view, db.update):
                for worker in run(start):
                    worker.result(HANG_TIME)

    def test_others_run_while_one_waits(self):
        tx = self.db.begin()
        tx.write(self.bolt, b"patient")
        self.server.freeze()
        threading.Timer(0.2, self.server.thaw).start()
        tx.commit()
        self.assertEqual(self.read(self.bolt), b"patient")

    def test_daemons_at_exit(self):
        self.script("""
            import threading, time
            bolt = db.view(lambda view: view.lookup("bolt"))
            def edit():
                while True:
                    db.update(lambda tx: tx.write(bolt, b"%d" % sum(range(10000))))
            for job in (edit, edit, lambda: list(db.watch(bolt))):
                threading.Thread(target=job, daemon=True).start()
            class Slow:
                def __del__(self, sleep=time.sleep):
                    sleep(0.3)
            slow, view = Slow(), db.view()
            time.sleep(0.2)
        """)


class Signals(ServerTest):
    def interrupt(self, action, handler=signal.default_int_handler, raises=KeyboardInterrupt):
        with (
            self.server.frozen(),
            self.assertRaises(raises) as raised,
            signal_at_first_wait(handler, delay=0.2),  # So that one early poll is not enough.
        ):
            action()
        return raised.exception

    def test_every_wait_ends(self):
        db = self.connect(timeout=1e9)
        watch = db.watch(self.bolt)
        for action in (
            lambda: db.view(lambda view: view.read(self.bolt)),
            lambda: db.update(lambda tx: tx.read(self.bolt)),
            lambda: strake.connect(self.server.url, timeout=1e9),
            lambda: next(watch),
            db.status_json,
        ):
            self.interrupt(action)
        self.assertEqual(db.view(lambda view: view.read(self.bolt)), b"bolt")

    def test_an_interrupted_commit_says_which_id_to_ask_about(self):
        tx = self.db.begin()
        tx.write(self.bolt, b"perhaps")
        self.assertEqual(self.interrupt(tx.commit).__cause__.id, tx.id())

    def test_a_rerun_does_not_swallow_what_a_handler_raises(self):
        def give_up(*_):
            raise TimeoutError

        db = self.connect(timeout=1e9)
        self.interrupt(lambda: db.update(lambda tx: tx.read(self.bolt)), give_up, TimeoutError)

    def test_a_handler_cannot_reenter(self):
        view = self.connect().view()
        self.interrupt(lambda: view.read(self.bolt), lambda *_: view.release(), strake.Misuse)

    def test_a_handler_may_close_the_view_that_its_thread_waits_in(self):
        def close_and_leave(*_):
            view.close()
            raise TimeoutError

        db = self.connect(timeout=1e9)
        view = db.view()
        self.interrupt(lambda: view.read(self.bolt), close_and_leave, TimeoutError)
        self.assertRaises(strake.Misuse, view.read, self.bolt)
        self.assertEqual(db.view(lambda view: view.read(self.bolt)), b"bolt")


class Forks(ServerTest):
    def test_a_child_must_connect_again_and_leaves_its_parent_alone(self):
        output = self.script("""
            bolt = db.view(lambda view: view.lookup("bolt"))
            claim, watch, tx = db.claim(bolt), db.watch(bolt), db.begin()
            tx.write(bolt, b"parent")
            if os.fork() == 0:
                for use in (db.view, tx.commit, claim.held, watch.next):
                    try:
                        use()
                    except strake.Misuse as error:
                        print("connect() again" in str(error))
                claim.release()
                print(strake.connect(os.environ["STRAKE_URL"]).view(lambda view: view.read(bolt)))
                raise SystemExit
            assert os.wait()[1] == 0
            tx.commit()
            print(claim.held(), db.counters().sessions)
        """)
        self.assertEqual(output, "True\n" * 4 + "b'bolt'\nTrue 1\n")

    def test_inside_an_update_only_the_parent_commits(self):
        output = self.script("""
            def edit(tx):
                bolt = tx.lookup("bolt")
                tx.write(bolt, tx.read(bolt) + b"+")
                if os.fork() != 0:
                    assert os.wait()[1] == 0
            try:
                db.update(edit)
                print(db.counters().sessions)
            except strake.Misuse:
                print("refused")
        """)
        self.assertEqual((output, self.read(self.bolt)), ("refused\n1\n", b"bolt+"))
