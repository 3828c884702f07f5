"""A real server for the Python tests."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
import unittest
from pathlib import Path

import strake

BIN = Path(os.environ["STRAKE_BIN"])
DIES_WITH_US = ("setpriv", "--pdeathsig", "KILL")
HANG_TIME = 60  # Only a hang takes this long.


def run(*command, **options):
    """The output of a command, which must succeed."""
    done = subprocess.run(
        command, capture_output=True, text=True, timeout=HANG_TIME, check=False, **options
    )
    assert done.returncode == 0, f"exit code {done.returncode}\n{done.stdout}\n{done.stderr}"
    return done.stdout


def wait_until(condition):
    deadline = time.monotonic() + HANG_TIME
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.005)


def patiently(prepare):
    """Repeats `prepare`, which has a short timeout, for as long as a stall uses that up."""
    deadline = time.monotonic() + HANG_TIME
    while True:
        try:
            return prepare()
        except strake.Unavailable:
            if time.monotonic() > deadline:
                raise


@contextlib.contextmanager
def signal_at_first_wait(handler, delay=0):
    """Runs `handler` as that of a signal, which comes `delay` s after the block first waits.

    Gives a list that is empty until the signal has been sent.
    """
    armed, sent = threading.Lock(), []
    armed.acquire()
    main = threading.get_ident()

    def send():
        armed.acquire()
        if delay:  # Even a sleep of 0 would let the block go on.
            time.sleep(delay)
        signal.pthread_kill(main, signal.SIGALRM)
        sent.append(signal.SIGALRM)

    sender = threading.Thread(target=send)
    before = signal.signal(signal.SIGALRM, handler), sys.getswitchinterval()
    sys.setswitchinterval(HANG_TIME)  # So the sender runs only when this thread waits.
    sender.start()
    try:
        armed.release()
        yield sent
    finally:
        sys.setswitchinterval(before[1])
        sender.join()
        signal.signal(signal.SIGALRM, before[0])


class Server:
    """A new database, in a temporary folder by default. Its URL holds across restarts.

    Each start passes `flags` to `strake serve`, and runs it under the command `launcher`.
    """

    def __init__(self, *flags, folder=None, memory="256MiB", launcher=()):
        self.flags, self.memory, self.launcher = flags, memory, launcher
        self._home = tempfile.TemporaryDirectory()
        self.folder = folder or Path(self._home.name, "db")
        # Bound but not listening, which keeps other tests off the port.
        self._port = socket.socket()
        self._port.bind(("127.0.0.1", 0))
        self._port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.address = f"127.0.0.1:{self._port.getsockname()[1]}"
        run(BIN / "strake", "init", self.folder)
        self.url = run(BIN / "strake", "url", self.folder, "--address", self.address).strip()
        self.start()

    def start(self):
        options = ["--listen", self.address, "--memory", self.memory, *self.flags]
        serve = [BIN / "strake", "serve", self.folder, *options]
        with Path(self._home.name, "log").open("w") as output:
            self.process = subprocess.Popen([*self.launcher, *DIES_WITH_US, *serve], stderr=output)
        wait_until(lambda: " ready " in self.log() or self.process.poll() is not None)
        assert self.process.poll() is None, self.log()

    def log(self):
        return Path(self._home.name, "log").read_text()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def thaw(self):
        self.process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def frozen(self):
        self.freeze()
        try:
            yield
        finally:
            self.thaw()

    def close(self):
        if self.process.poll() is not None:
            log = self.log()
            print(f"the server had ended with {self.process.returncode}:\n{log}", file=sys.stderr)
        self.kill()
        self._port.close()
        self._home.cleanup()


class ServerTest(unittest.TestCase):
    """Starts with a file that holds one object, which is named "bolt"."""

    def setUp(self):
        self.server = Server()
        self.addCleanup(self.server.close)
        self.db = self.connect()
        with self.db.begin() as tx:
            self.file = tx.create_file("parts")
            self.bolt = tx.create(self.file, b"bolt")
            tx.bind("bolt", self.bolt)

    def connect(self, **options):
        db = strake.connect(self.server.url, **options)
        self.addCleanup(db.close)
        return db

    def read(self, object_id):
        return self.db.view(lambda view: view.find(object_id))

    def fail_with_the_server(self, tx):
        self.server.kill()
        self.assertRaises(strake.Unavailable, tx.read, self.bolt)

    def python(self, *arguments):
        return run(sys.executable, *arguments, env={**os.environ, "STRAKE_URL": self.server.url})

    def script(self, text):
        """Runs a script, with `db` connected, in an interpreter that must end well."""
        prelude = (
            f"import os, sys, strake\nsys.path.append({str(Path(__file__).parent)!r})\n"
            "db = strake.connect(os.environ['STRAKE_URL'])\n"
        )
        return self.python("-c", prelude + textwrap.dedent(text))
