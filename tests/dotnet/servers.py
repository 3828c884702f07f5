"""Real servers for the C# programs."""

import json
import os
import random
import signal
import socket
import subprocess
from pathlib import Path

from processes import DIES_WITH_US, HANG_TIME, attempt, wait_until
from runtimes import BIN

STRAKE = BIN / "strake"
PORT_IN_USE = 17


def strake(*arguments, text="", **variables):
    """The output of a command that must succeed."""
    options = {"capture_output": True, "text": True, "timeout": HANG_TIME}
    environment = {**os.environ, **variables}
    done = subprocess.run([STRAKE, *arguments], input=text, env=environment, check=False, **options)
    assert done.returncode == 0, f"strake {arguments}: {done.stdout}{done.stderr}"
    return done.stdout.strip()


class Server:
    """A new database. Its URL holds across restarts, and it does not run until start()."""

    def __init__(self, folder):
        self.folder, self.log, self.process = folder, Path(f"{folder}.log"), None
        # Bound but not listening, which keeps others off the port.
        self._port = socket.socket()
        self._port.bind(("127.0.0.1", 0))
        self._port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.address = f"127.0.0.1:{self._port.getsockname()[1]}"
        strake("init", folder)
        self.url = strake("url", folder, "--address", self.address)

    def add_user(self, name, role):
        return strake("user", "add", self.folder, name, "--role", role, "--address", self.address)

    def start(self):
        serve = [STRAKE, "serve", self.folder, "--listen", self.address, "--memory", "1GiB"]
        with self.log.open("w") as output:
            self.process = subprocess.Popen([*DIES_WITH_US, *serve], stderr=output)
        wait_until(lambda: " ready " in self.log.read_text() or self.process.poll() is not None)
        assert self.process.poll() is None, self.log.read_text()

    def crash(self):
        self.process.kill()
        self.process.wait()
        self.start()

    def close(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self._port.close()


class Cluster:
    """Three members, on the first free ports from $PORT on."""

    def __init__(self, folder):
        self.folder, self.url = folder, None

    def start(self):
        port = int(os.environ.get("PORT") or 28400 + random.randrange(30) * 15)
        while True:
            start = [STRAKE, "cluster", "start", self.folder, "--port", str(port)]
            # Its servers outlive it, so it must not be tied to this process.
            done = subprocess.run(
                [*start, "--memory", "1GiB"], capture_output=True, text=True, check=False
            )
            if done.returncode != PORT_IN_USE:
                break
            port += 15
        assert done.returncode == 0, done.stdout + done.stderr
        self.url = strake("url", self.folder)

    def status(self):
        """Empty while no member answers."""
        command = [STRAKE, "cluster", "status", "--json"]
        environment = {**os.environ, "STRAKE_URL": self.url}
        done = subprocess.run(command, env=environment, capture_output=True, check=False)
        return json.loads(done.stdout or "{}")

    def crash(self):
        """Kills the primary, and returns once another has taken over."""

        def safe_to_lose():
            status = self.status()
            return status.get("can_lose_one") and status.get("primary")

        lost = wait_until(safe_to_lose)
        os.kill(int(Path(self.folder, f"{lost}.pid").read_text()), signal.SIGKILL)
        wait_until(lambda: self.status().get("primary") not in (None, lost))

    def close(self):
        attempt(STRAKE, "cluster", "stop", self.folder)
