"""Shared by the scripts: a scratch server, a client that speaks docs/protocol.md, and a relay."""
import asyncio, json, os, random, re, resource, shutil, signal, socket, ssl, struct, subprocess
import sys, tempfile, threading, time, traceback

PREFIX = os.environ.get("STRAKE_PREFIX", "")
if PREFIX:
    sys.path.insert(0, os.path.join(PREFIX, "python"))
HERE = os.path.dirname(os.path.abspath(__file__))
CONTROL = "--control" in sys.argv
CPUS = sorted(os.sched_getaffinity(0))
SERVER_CPUS = CPUS[: max(1, min(4, len(CPUS) // 2))]
CLIENT_CPUS = CPUS[len(SERVER_CPUS):] or CPUS
_children, _folders, _ports = [], [], set()


def free_port():
    low, high = map(int, os.environ.get("STRAKE_TEST_PORTS", "24500-24999").split("-"))
    for _ in range(200):
        port = random.SystemRandom().randint(low, high)
        if port in _ports:
            continue
        with socket.socket() as s:
            try:
                s.bind(("127.0.0.1", port))
            except OSError:
                continue
        _ports.add(port)
        return port
    raise RuntimeError("no free port")


def scratch():
    _folders.append(tempfile.mkdtemp(prefix="strake-test-"))
    return _folders[-1]


def spawn(args, cpus=None, cap=None, **options):
    def prepare():
        os.sched_setaffinity(0, cpus or CLIENT_CPUS)
        if cap:
            resource.setrlimit(resource.RLIMIT_DATA, (cap, cap))
    _children.append(subprocess.Popen(args, preexec_fn=prepare, **options))
    return _children[-1]


def cli(*args, **options):
    return subprocess.run(["strake", *map(str, args)], check=True, capture_output=True, text=True,
                          timeout=120, **options).stdout.strip()


def build(source, library=True):
    program = os.path.join(scratch(), os.path.splitext(source)[0])
    link = [f"-I{PREFIX}/include", f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib", "-lstrake"]
    subprocess.run(["g++", "-std=c++20", "-O1", "-pthread", os.path.join(HERE, source), "-o", program,
                    *(link if library else [])], check=True)
    return program


class Server:
    """It is killed if it ever has more than `most_rss` resident, to spare the machine."""

    def __init__(self, *flags, folder=None, most_rss=4 << 30):
        self.home = scratch()
        self.dir = folder or os.path.join(self.home, "db")
        self.flags, self.most_rss = list(flags), most_rss
        self.port, self.metrics = free_port(), free_port()
        self.peak, self.ran_away = 0, False
        cli("init", self.dir)
        self.start()
        self.url = cli("url", self.dir)
        threading.Thread(target=self._guard, daemon=True).start()

    def start(self, wait=True):
        self.log_path = os.path.join(self.home, f"log{time.monotonic_ns()}")
        self.process = spawn(["strake", "serve", self.dir, "--listen", f"127.0.0.1:{self.port}",
                              "--metrics", f"127.0.0.1:{self.metrics}", *self.flags], SERVER_CPUS,
                             cap=self.most_rss * 2 + (4 << 30), stderr=open(self.log_path, "w"))
        until = time.time() + 60
        while wait and "ready on" not in self.log():
            if self.process.poll() is not None or time.time() > until:
                raise RuntimeError("the server did not start: " + self.log())
            time.sleep(0.005)

    def _guard(self):
        while True:
            self.peak = max(self.peak, self.rss())
            if self.rss() > self.most_rss:
                self.ran_away = True
                self.process.kill()
            time.sleep(0.02)

    def log(self): return open(self.log_path, errors="replace").read()
    def alive(self): return self.process.poll() is None
    def signal(self, number): self.process.send_signal(number)
    def account(self, name, role): return cli("user", "add", self.dir, name, "--role", role).split()[-1]
    def status(self): return json.loads(cli("status", "--json", "--url", self.url))

    def rss(self):
        try:
            return int(open(f"/proc/{self.process.pid}/statm").read().split()[1]) * 4096
        except (OSError, IndexError):
            return 0

    def kill(self):
        self.process.kill()
        self.process.wait()


def via(url, port): return re.sub(r":\d+/", f":{port}/", url)


def main(body):
    """`body` returns (the right outcome holds, a verdict)."""
    os.sched_setaffinity(0, CLIENT_CPUS)
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        good, verdict = body()
        code, line = (0, "PASS: " + verdict) if good else (1, "BUG: " + verdict)
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"HARNESS FAILED: {error!r}"
    for child in _children:
        if child.poll() is None:
            child.kill()
        child.wait()
    for folder in _folders:
        shutil.rmtree(folder, ignore_errors=True)
    sys.stderr.flush()
    print(line, flush=True)
    os._exit(code)


class Editor(threading.Thread):
    """An honest engineer on the library: holds a claim, and saves an edit every 50 ms."""

    def __init__(self, url, timeout=5):
        super().__init__(daemon=True)
        import strake
        self.db = strake.connect(url, timeout=timeout, label="editor")
        def make(tx):
            self.file = tx.create_file(f"parts {random.random()}")
            return tx.create(self.file, b"0" * 8), tx.create(self.file, b"claimed")
        self.object, claimed = self.db.update(make)
        self.claim = self.db.claim(claimed)
        self.runs, self.saves, self.errors, self.gap, self.stopping = 0, 0, [], 0.0, False
        self.last = time.time()

    def edit(self, tx):
        self.runs += 1
        tx.write(self.object, b"%08d" % (int(tx.read(self.object)) + 1))

    def run(self):
        self.last = time.time()
        while not self.stopping:
            try:
                self.db.update(self.edit)
                self.saves += 1
                self.gap, self.last = max(self.gap, time.time() - self.last), time.time()
            except Exception as error:
                self.errors.append(f"{type(error).__name__}: {error}")
            time.sleep(0.05)

    def finish(self):
        self.stopping = True
        self.gap = max(self.gap, time.time() - self.last)
        self.kept_claim = self.claim.held()
        return (f"the editor saved {self.saves} times, went {self.gap:.1f} s without a save, had "
                f"{len(self.errors)} errors and {'kept' if self.kept_claim else 'LOST'} its claim")


# The wire protocol.
def u8(n): return struct.pack("<B", n)
def u32(n): return struct.pack("<I", n)
def u64(n): return struct.pack("<Q", n & (2**64 - 1))
def text(s): s = s.encode() if isinstance(s, str) else s; return u32(len(s)) + s
def many(items): items = list(items); return u32(len(items)) + b"".join(items)
def maybe(b): return b"\0" if b is None else b"\1" + b
def serials(ranges): return many(u32(a) + u32(b) for a, b in ranges)
def on_page(page, ranges): return u32(page) + serials(ranges)
def begin(key, age=0, retries=0, yields=0, label=""): return u64(key) + u64(age) + u32(retries) + u8(yields) + text(label) + u64(0) + u8(0) + many([]) + u64(2**63 - 1)
def progress(key, read=(), written=(), adopted=()): return u64(key) + many(read) + many(written) + many(adopted) + many([])
def want(page, ranges=(), current_at=None, keep=2):
    base = None if current_at is None else u64(current_at) + serials([(0, 2**32 - 1)])
    return u32(page) + serials(ranges) + u8(0) + u8(keep) + maybe(base)
def fetch(key, pages, bulk=0, for_update=0, upkeep=()):
    return (b"\1" + u64(key) + u8(bulk) + u8(for_update) + u32(0) + many(pages) + many(upkeep) +
            u8(1) + many([]) + u32(0) + u8(0) + many([]) + many([]) + many([]))
def commit(key, sequence, redo=b""): return b"\6" + u64(key) + u64(sequence) + text(redo)
def ask_outcome(history, epoch, session, sequence): return b"\7" + u64(history) + u64(epoch) + u64(session) + u64(sequence)
def take_watch(key, objects=(), files=()): return b"\x0c" + u64(key) + many(objects) + many(map(u32, files)) + maybe(None) + u64(2**63 - 1)
NOTHING, STATUS, PING, GOODBYE = b"\0", b"\x09", b"\x0a", b"\x0b"


class Refused(Exception):
    pass


class Wire:
    def __init__(self, url, label="", witness=None):
        account, secret, host, port = re.match(r"strake://(.*?):(.*?)@(.*):(\d+)/", url).groups()
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        self.socket = tls.wrap_socket(socket.create_connection((host, int(port)), timeout=20))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.put(u32(5) + text(account) + text(secret) + text(label) + maybe(witness))
        self.history, self.epoch, self.horizon, _, _, self.session = struct.unpack_from("<6Q", self.frame(), 1)
        self.sent = self.seen = 0

    def put(self, frame): self.socket.sendall(u32(len(frame)) + frame)

    def exactly(self, size):
        data = bytearray()
        while len(data) < size:
            piece = self.socket.recv(min(size - len(data), 1 << 20))
            if not piece:
                raise ConnectionError("closed")
            data += piece
        return bytes(data)

    def frame(self):
        frame = self.exactly(struct.unpack("<I", self.exactly(4))[0])
        if frame[0] == 0:
            raise Refused(frame[1], frame[6:6 + struct.unpack_from("<I", frame, 2)[0]].decode(errors="replace"))
        return frame

    def message(self, request=NOTHING, anchored=(), begun=(), progress=(), ended=(), evicted=(), renew=None):
        self.sent += 1
        return (u64(self.seen) + u64(self.horizon) + maybe(None if renew is None else u64(renew)) +
                many(map(u64, anchored)) + many(begun) + many(progress) + many(map(u64, ended)) +
                many(map(u32, evicted)) + request)

    def send(self, *args, **parts): self.put(self.message(*args, **parts))

    def receive(self, sees=True):
        """Returns the numbers of the requests that the next message answers."""
        frame = self.frame()
        if sees:
            self.seen += 1
            self.horizon = struct.unpack_from("<Q", frame, 9)[0]
        at = 33
        def take(size):
            nonlocal at
            at += size
            return int.from_bytes(frame[at - size:at], "little")
        def skip(width):
            nonlocal at
            size = take(4) * width
            at += size
        def optional(): take(8 * take(1))
        def compact():
            value = shift = 0
            while (byte := take(1)) >= 128:
                value, shift = value | (byte - 128) << shift, shift + 7
            return value | byte << shift
        def failure(): take(1), skip(1), take(8), skip(1)
        optional(), skip(16), skip(4)
        for _ in range(take(4)):
            compact(), compact()
            for _ in range(2 * compact()): compact()
            take(compact())
        for _ in range(take(4)): take(8), failure(), optional()
        for _ in range(take(4)): take(28), skip(1)
        skip(8)
        for _ in range(take(4)): take(4), skip(8)
        skip(8), skip(4), take(1)
        answered, count = [], take(4)
        for _ in range(count):
            answered.append(take(8))
            kind = take(1)
            if kind == 1: failure()
            elif kind == 5: take(40), skip(1)
            elif kind == 6: take(4), optional()
            elif kind == 7: skip(1)
            elif kind != 0:
                assert len(answered) == count, f"cannot pass a reply of kind {kind}"
                at = len(frame) - 8
        assert at + 8 == len(frame), "the message was misread"
        return answered

    def await_answers(self, count):
        while count > 0: count -= len(self.receive(sees=False))

    def call(self, *args, **parts):
        self.send(*args, **parts)
        while self.sent not in self.receive():
            pass


class Relay:
    """A TCP relay on loopback. Each direction ("up" is towards the server) has a `delay` in seconds,
    a `rate` in bytes a second, and a `cut`, which discards what comes, and the close too."""

    def __init__(self, target, delay=0.0, up_rate=None, down_rate=None):
        self.target, self.port = target, free_port()
        self.delay = {"up": delay, "down": delay}
        self.rate = {"up": up_rate, "down": down_rate}
        self.cut = {"up": False, "down": False}
        self.carried = {"up": 0, "down": 0}
        self.kept = []
        ready = threading.Event()
        async def serve():
            self.server = await asyncio.start_server(self.link, "127.0.0.1", self.port, backlog=4096)
            ready.set()
            await asyncio.Event().wait()
        threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()
        ready.wait(10)

    async def link(self, near_in, near_out):
        try:
            far_in, far_out = await asyncio.open_connection("127.0.0.1", self.target)
        except OSError:
            return near_out.close()
        self.kept.append((near_out, far_out, asyncio.current_task()))
        await asyncio.gather(self.pump("up", near_in, far_out), self.pump("down", far_in, near_out))

    async def pump(self, way, source, sink):
        queue = asyncio.Queue(64)
        async def take():
            while True:
                try:
                    data = await source.read(4096 if self.rate[way] else 65536)
                except OSError:
                    data = b""
                await queue.put((time.monotonic() + self.delay[way], data))
                if not data:
                    return
        taker = asyncio.ensure_future(take())
        free = 0
        while True:
            due, data = await queue.get()
            if self.rate[way]:
                free = max(free, time.monotonic() - 0.02) + len(data) / self.rate[way]
                due = max(due, free)
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            if not self.cut[way]:
                if not data:
                    sink.close()
                elif not sink.is_closing():
                    sink.write(data)
                    self.carried[way] += len(data)
            if not data:
                return await taker
