"""Runs a cluster of three with an archive on this machine, each member on cores of its own."""

import contextlib
import json
import os
import pathlib
import shutil
import signal
import subprocess
import threading
import time

from servers import pinned

NAMES = ("a", "b", "c")
PORTS_EACH = 4
PATIENCE = 300


def threads_of(pid):
    """Those of its etcd too."""
    found = []
    with contextlib.suppress(OSError):
        for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
            found.append(int(task.name))
            with contextlib.suppress(OSError):
                for child in (task / "children").read_text().split():
                    found += threads_of(child)
    return found


def until(condition, what):
    deadline = time.monotonic() + PATIENCE
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise SystemExit(f"gave up waiting until {what}")
        time.sleep(0.1)
    return result


class Member:
    """Any member may come to lead. So each starts on the primary's cores, by which it sizes its
    threads, and is moved to a standby's for as long as it follows."""

    def __init__(self, folder, address):
        self.folder, self.address, self.log = folder, address, folder.with_suffix(".log")
        self.process = None
        self.cores = None  # While it is on a standby's.
        self.own_cores = {}  # By thread, as it had set them.

    def start(self, command, cores, environment):
        begun = self.said().count("recovered to commit")
        with open(self.log, "a") as output:
            self.process = subprocess.Popen(
                pinned(cores, command), stderr=output, env=environment, start_new_session=True
            )
        self.own_cores = {}
        # By then it has counted its cores, and has begun no recovery worth speaking of.
        until(
            lambda: (
                len(threads_of(self.process.pid)) > 4
                or self.process.poll() is not None
                or self.said().count("recovered to commit") > begun
            ),
            f"{self.folder.name} has started",
        )

    def said(self):
        return self.log.read_text(errors="replace") if self.log.exists() else ""

    def move(self, cores):
        """To a standby's cores, or with None back to the primary's."""
        if cores is None and self.cores is None:
            return
        self.cores = cores
        for thread in threads_of(self.process.pid):
            with contextlib.suppress(OSError):
                if cores is None:
                    usual = self.own_cores[self.process.pid]
                    os.sched_setaffinity(thread, self.own_cores.get(thread, usual))
                elif (own := os.sched_getaffinity(thread)) != cores:
                    self.own_cores.setdefault(thread, own)
                    os.sched_setaffinity(thread, cores)

    def signal(self, number):
        """To its etcd too, as when a machine fails."""
        threads = threads_of(self.process.pid)
        for thread in reversed(threads):
            with contextlib.suppress(OSError):
                os.kill(thread, number)
        if number == signal.SIGKILL:
            self.process.wait()


class Cluster:
    def __init__(self, options, folder, archive):
        self.options, self.archive = options, archive
        self.members = [
            Member(folder / name, f"127.0.0.1:{options.port + PORTS_EACH * index}")
            for index, name in enumerate(NAMES)
        ]
        self.primary = self.members[0]
        self.url = None
        self.moving = threading.Lock()
        self.stopping = threading.Event()
        self.mover = threading.Thread(target=self.follow_roles)
        anchors = archive.with_name("anchors")
        anchors.mkdir()
        self.environment = os.environ | {"STRAKE_ANCHORS": str(anchors)}
        if options.force_ms is not None:
            mock = (options.build / "bin/strake_slow_force.so").resolve(strict=True)
            self.environment["LD_PRELOAD"] = str(mock)
            self.environment["STRAKE_FORCE_US"] = str(round(options.force_ms * 1000))

    def strake(self, *words, check=True):
        command = pinned(self.options.client_cores, [self.options.build / "bin/strake", *words])
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if check and done.returncode != 0:
            raise SystemExit(f"strake {words[0]} {words[1]} failed: {done.stderr}")
        return done.stdout.strip()

    def __enter__(self):
        try:
            self.form()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stopping.set()
        if self.mover.is_alive():
            self.mover.join()
        running = [one for one in self.members if one.process and one.process.poll() is None]
        for member in running:
            member.signal(signal.SIGCONT)
            member.process.terminate()  # One that is killed leaves its etcd's folder behind.
        for member in running:
            try:
                member.process.wait(30)
            except subprocess.TimeoutExpired:
                member.signal(signal.SIGKILL)

    def form(self):
        first, *others = self.members
        self.strake("cluster", "init", first.folder, "--address", first.address)
        self.start(first)
        self.url = self.strake("url", first.folder)
        until(lambda: self.status().get("primary"), "the first member serves")
        for member in others:
            self.join(member)
        self.url = self.strake("url", first.folder)
        self.await_whole()
        self.url = self.strake("url", first.folder)
        self.strake("backup", self.archive.with_name("backup"), "--url", self.url)
        self.mover.start()

    def join(self, member):
        invitation = self.strake("cluster", "invite", self.primary.folder)
        self.strake(
            "cluster",
            "join",
            member.folder,
            "--address",
            member.address,
            "--invitation",
            invitation,
        )
        self.start(member)

    def start(self, member):
        options = self.options
        command = [options.build / "bin/strake", "serve", member.folder, "--archive", self.archive]
        command += ["--memory", options.memory, *options.serve_options.split()]
        with self.moving:
            member.start(command, options.server_cores, self.environment)
        self.place()

    def empty(self, member):
        """As after the loss of its disk."""
        for part in ("log", "pages", "state"):
            shutil.rmtree(member.folder / part)

    def place(self):
        with self.moving:
            standbys = [member for member in self.members if member is not self.primary]
            free = [
                cores
                for cores in self.options.standby_cores
                if all(member.cores != cores for member in standbys)
            ]
            self.primary.move(None)
            for member in standbys:
                if member.process and (member.cores or free):
                    member.move(member.cores or free.pop())

    def follow_roles(self):
        seen = [member.log.stat().st_size for member in self.members]
        while not self.stopping.wait(0.02):
            for index, member in enumerate(self.members):
                with open(member.log, "rb") as log:
                    log.seek(seen[index])
                    news = log.read()
                seen[index] += len(news)
                if b"taking over in term" in news:
                    self.primary = member
                if news:
                    self.place()

    def standby(self):
        return next(member for member in self.members if member is not self.primary)

    def status(self):
        words = ("cluster", "status", "--json", "--timeout", 2, "--url", self.url)
        return json.loads(self.strake(*words, check=False) or "{}")

    def await_whole(self):
        until(lambda: self.status().get("can_lose_one"), "all three members are in sync")

    def keep_logs(self, folder, prefix=""):
        folder.mkdir(parents=True, exist_ok=True)
        for member in self.members:
            (folder / (prefix + member.log.name)).write_text(member.said())

    def count(self, text):
        return sum(member.said().count(text) for member in self.members)
