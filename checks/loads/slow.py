"""The new calls on a slow link with a short timeout: none may fail, and the session must last."""
import sys, os; sys.path.insert(0, "../core")
import importlib.util as u; s = u.spec_from_file_location("c", "../core/common.py"); c = u.module_from_spec(s); s.loader.exec_module(c)
import strake, struct, random, time, threading
def test(folder):
    server = c.Server(folder); db = strake.connect(server.url()); N = 6000; bad = []
    def load(tx):
        f, ix = tx.create_file("f"), tx.create_index("i"); ids = [tx.create(f, bytes(200)) for _ in range(N)]; random.Random(1).shuffle(ids)
        for i, o in enumerate(ids): tx.write(o, struct.pack("<Q", ids[(i + 1) % N]) + os.urandom(192)); tx.bind(ix, b"%0100d" % (i * 7919 % N), o)
        return f, ix, ids
    f, ix, ids = db.update(load)
    def walk(v, n):
        o = ids[0]
        for _ in range(n): o = struct.unpack_from("<Q", v.read(o))[0]
    cases = {"walk": lambda v, k: walk(v, 200 * k), "hint": lambda v, k: (v.prefetch([ids[0]], follow=strake.Follow(bytes=50000 * k)), walk(v, 10)),
             "lookup_many": lambda v, k: v.lookup_many(ix, [b"%0100d" % (i * 13 % N) for i in range(100 * k)]), "descending": lambda v, k: [e for e, _ in zip(v.scan(ix, reverse=True), range(300 * k))],
             "lookup": lambda v, k: v.lookup(ix, b"%0100d" % 5)}
    def one(name, rate, kind, warm):
        p = c.Proxy(server.port, .01, None if warm else rate); d = strake.connect(server.url(p.port), timeout=2); t = time.time()
        try:
            if warm: d.view(lambda v: walk(v, 1500) if name == "hint" else v.prefetch(ids[-300:])); p.rate = rate; time.sleep(.6)
            with (d.begin_view() if kind == "view" else d.begin()) as v: cases[name](v, rate // 8000)
            r = "ok"
        except Exception as e: r = repr(e); bad.append(r)
        n = d.counters(); print(f"{name} {rate} B/s {kind} {'slowed' if warm else 'slow'}: {time.time() - t:.1f} s, {n.bytes_received >> 10} KB, {n.sessions} sessions: {r}\n", end="", flush=True)
    ts = [threading.Thread(target=one, args=(n, r, k, w)) for n in cases for r in (8000, 64000) for k in ("view", "update") for w in (0, 1)]
    [t.start() for t in ts]; [t.join() for t in ts]
    return not bad, f"{len(bad)} failed"
c.main(test)
