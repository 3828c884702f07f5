"""Each part of the interface, used as it is meant to be."""

import ast
import json
import pickle
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import strake
from server import HANG_TIME, ServerTest, patiently


class Objects(ServerTest):
    def test_reads_and_writes(self):
        def edit(tx):
            tx.write(tx.lookup("bolt"), bytearray(b"long bolt"))
            return tx.create_near(self.bolt, memoryview(b"nut"))

        nut = self.db.update(edit)
        with self.connect().view() as view:
            self.assertEqual(view.read_many(iter([nut, self.bolt])), [b"nut", b"long bolt"])
            self.assertEqual(view.find_many([nut + 1, nut]), [None, b"nut"])
            view.release()
            view.prefetch([nut])
            self.assertEqual(view.read(nut), b"nut")
            entries = [(entry.id, entry.bytes) for entry in view.scan(view.file("parts"))]
            self.assertEqual(entries, [(self.bolt, b"long bolt"), (nut, b"nut")])

    def test_a_block_commits_unless_it_raises_or_aborts(self):
        with self.assertRaises(KeyError), self.db.begin() as tx:
            tx.erase(self.bolt)
            raise KeyError
        with self.db.begin() as tx:
            tx.erase(self.bolt)
            tx.abort()
        self.assertEqual(self.read(self.bolt), b"bolt")
        with self.db.begin() as tx:
            tx.erase(self.bolt)
            number = tx.commit()
        self.assertEqual(self.db.outcome(tx.id()), (strake.Outcome.committed, number))
        self.assertIsNone(self.read(self.bolt))

    def test_editing(self):
        with self.db.begin() as tx:
            nut = tx.reserve(self.file, 3)
            point = tx.savepoint()
            tx.write(self.bolt, tx.read_for_update(self.bolt) * 2)
            tx.roll_back(point)
            tx.create_at(nut, b"nut")
        self.assertEqual([self.read(self.bolt), self.read(nut)], [b"bolt", b"nut"])
        self.db.update(lambda tx: tx.drop_file("parts"))
        self.assertEqual(self.db.view(lambda view: list(view.files())), [])

    def test_names_and_indexes(self):
        with self.db.begin() as tx:
            index = tx.create_index("numbers")
            for key in (b"A-1", "A-2", b"A-3", b"B\xff"):
                tx.bind(index, key, self.bolt)
            tx.unbind(index, "A-3")
            tx.rebind(b"odd\xff", self.bolt)
            tx.unbind("bolt")
        with self.db.view() as view:
            self.assertEqual(list(view.indexes()), [("numbers", index)])
            self.assertEqual(view.lookup(view.index("numbers"), b"A-2"), self.bolt)

            def keys(**bounds):
                return [binding.key for binding in view.scan(index, **bounds)]

            self.assertEqual(keys(), [b"A-1", b"A-2", b"B\xff"])
            self.assertEqual(keys(prefix="A", start="A-2"), [b"A-2"])
            self.assertEqual(keys(before=b"A-2"), [b"A-1"])
            [(name, _)] = view.names()
            self.assertEqual(view.lookup(name), self.bolt)
        self.db.update(lambda tx: tx.drop_index("numbers"))
        self.assertIsNone(self.db.view(lambda view: view.index("numbers")))

    def test_large_objects(self):
        piece = bytes(range(256)) * 4096
        with self.db.upload() as upload:
            for _ in range(9):
                upload.append(piece)
            self.assertEqual(upload.size(), 9 << 20)
            mesh = self.db.update(lambda tx: tx.create(self.file, upload))
        self.db.update(lambda tx: tx.patch(mesh, 5 << 20, b"hole"))
        with self.db.view() as view:
            self.assertEqual([view.contains(mesh), view.contains(mesh + 1)], [True, False])
            self.assertEqual([view.read(mesh)[-1], view.find(mesh)[-1]], [255, 255])
            self.assertEqual(view.size(mesh), 9 << 20)
            self.assertEqual(view.read_range(mesh, (5 << 20) - 1, 6), b"\xffhole\x04")
            self.assertEqual(view.read_range(mesh, 8 << 20, 1 << 60), piece)
            self.assertEqual(view.read_range(mesh, 1 << 60, 1), b"")
            buffer = bytearray(4)
            self.assertEqual(view.read_into(mesh, 5 << 20, buffer), 4)
            self.assertEqual(buffer, b"hole")


class Together(ServerTest):
    def test_conflicts_are_rerun_even_if_swallowed(self):
        def append(tx):
            try:
                tx.write(self.bolt, tx.read(self.bolt) + b"+")
            except strake.Conflict:
                return

        def work(db):
            for _ in range(25):
                db.update(append)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(work, [self.db, self.db, self.connect(), self.connect()]))
        self.assertEqual(self.read(self.bolt), b"bolt" + b"+" * 100)

    def test_a_claim_names_its_holder(self):
        other = self.connect()
        with self.db.claim(self.bolt, label="rerouting") as claim:
            self.assertTrue(claim.held())
            with self.assertRaises(strake.Claimed) as raised:
                other.update(lambda tx: tx.erase(self.bolt))
        self.assertFalse(claim.held())
        error = pickle.loads(pickle.dumps(raised.exception))
        self.assertEqual(error.object, self.bolt)
        self.assertIn("rerouting", error.holder)
        self.assertFalse(error.retryable())
        other.update(lambda tx: tx.erase(self.bolt))

    def test_watch(self):
        with self.connect().watch(files=self.file) as watch, ThreadPoolExecutor(1) as pool:
            self.assertFalse(watch.next())
            tx = self.db.begin()
            tx.write(self.bolt, b"new")
            number = tx.commit()
            self.assertEqual(next(watch).changes, [strake.Change(number, self.bolt)])
            self.server.kill()
            self.server.start()
            self.db.update(lambda tx: tx.write(self.bolt, b"unheard"))
            self.assertTrue(watch.next(HANG_TIME).reread)
            rest = pool.submit(list, watch)
            watch.close()
            self.assertEqual(rest.result(HANG_TIME), [])

    def test_shared_snapshot(self):
        with self.db.view() as view:
            token = view.share()
            self.db.update(lambda tx: tx.erase(self.bolt))
            script = f"print(db.view(lambda v: v.read({self.bolt}), token={token!r}))"
            self.assertEqual(self.script(script), "b'bolt'\n")
        with self.assertRaises(strake.SnapshotExpired):
            self.db.view(token=token)

    def test_ids_and_status(self):
        ticket = self.db.new_transaction_id()
        self.assertEqual(self.db.update(lambda tx: tx.id(), id=ticket, label="job"), ticket)
        self.assertEqual(strake.TransactionId.parse(ticket.to_string() + "\n"), ticket)
        self.assertEqual(self.db.outcome(str(ticket)).outcome, strake.Outcome.committed)
        self.assertEqual(self.db.counters().sessions, 1)
        self.assertEqual(len(json.loads(self.db.status_json())["sessions"]), 1)


class Errors(ServerTest):
    def test_each_has_its_type(self):
        with self.db.begin() as tx:
            with self.assertRaises(strake.NotFound) as raised:
                tx.read(self.bolt + 1)
            self.assertEqual(raised.exception.object, self.bolt + 1)
            self.assertRaises(strake.AlreadyExists, tx.bind, "bolt", self.bolt)
            self.assertRaises(strake.LimitExceeded, tx.lookup, "n" * (strake.max_key + 1))
        self.assertRaises(strake.Misuse, self.db.outcome, "1-2")
        self.assertRaises(strake.Misuse, strake.connect, "http://127.0.0.1")

    def test_a_lost_acknowledgement_carries_its_id(self):
        def prepare():
            tx = self.connect(timeout=2).begin()
            tx.write(self.bolt, b"perhaps")
            return tx

        tx = patiently(prepare)
        with self.server.frozen(), self.assertRaises(strake.OutcomeUnknown) as raised:
            tx.commit()
        committed = self.db.outcome(raised.exception.id).outcome == strake.Outcome.committed
        self.assertEqual(self.read(self.bolt), b"perhaps" if committed else b"bolt")


class Stubs(unittest.TestCase):
    def test_list_what_the_module_has(self):
        checkout = Path(__file__).parent / "../../python/strake/_native.pyi"
        stub = checkout if checkout.exists() else Path(strake.__file__).with_name("_native.pyi")
        classes = {
            node.name: {member.name for member in node.body if isinstance(member, ast.FunctionDef)}
            for node in ast.parse(stub.read_text()).body
            if isinstance(node, ast.ClassDef)
        }
        closable = classes.pop("_Closable")
        for name, methods in classes.items():
            real = {key for key, value in vars(getattr(strake, name)).items() if callable(value)}
            hidden = {"__init__", "_pybind11_conduit_v1_"}
            self.assertEqual(real - closable - hidden, methods, name)
