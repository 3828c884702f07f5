"""A cluster, set up as docs/cluster.md says for three machines."""

import contextlib
import ctypes
import functools
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import harness
import strake
from harness import BIN, HANG_TIME, attempt, cli, skip_without, succeed, within

PORT = 27100
CLONE_NEWNET = 0x40000000


class Machine:
    def __init__(self, number, host):
        self.name, self.host, self.address = f"server-{number}", host, f"{host}:{PORT}"
        self.folder = Path(f"machine-{number}").resolve()
        self.flags, self.launcher, self.process = [], [], None
        self._log = self.folder.with_suffix(".log")

    def cli(self, *arguments, **options):
        return cli(*arguments, launcher=self.launcher, **options)

    def invite(self):
        return succeed(cli("cluster", "invite", self.folder))

    def enter(self, *command, by=None):
        """Runs `strake cluster` init, join or replace, and takes the name that it gives.

        The last two are invited `by` a machine, or by any member of a cluster.
        """
        invited = ["--invitation", by.invite(), "--timeout", HANG_TIME] if by else []
        done = self.cli("cluster", *command, self.folder, "--address", self.address, *invited)
        assert done.returncode == 0, done.stderr
        self.name = done.stderr.split()[2].rstrip(".")

    def start(self):
        serve = [BIN / "strake", "serve", self.folder, "--memory", "256MiB", *self.flags]
        with self._log.open("a") as log:
            starts = self.log().count(" ready on ")
            self.process = subprocess.Popen([*self.launcher, *serve], stderr=log)

        def is_ready():
            return self.log().count(" ready on ") > starts

        within(HANG_TIME, lambda: is_ready() or self.process.poll() is not None)
        assert is_ready(), self.log()

    def log(self):
        return self._log.read_text() if self._log.exists() else ""

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        self.process.terminate()
        assert self.process.wait(HANG_TIME) == 0

    @contextlib.contextmanager
    def frozen(self):
        self.process.send_signal(signal.SIGSTOP)
        yield
        self.process.send_signal(signal.SIGCONT)

    def await_etcd(self):
        seen = []
        assert within(HANG_TIME, lambda: seen.append(self.etcd()) or seen[-1])
        return seen[-1]

    def etcd(self):
        """The id of its process, if it has one."""
        for children in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            with contextlib.suppress(OSError, ValueError):
                return int(children.read_text())
        return None

    def fetch(self, path):
        """From its port for metrics."""
        address = self.log().split("metrics on ")[-1].split("/metrics")[0]
        return succeed(attempt("curl", "--silent", "--noproxy", "*", address + path))

    def ask_etcd(self, path, request):
        files = {"cacert": "authority", "cert": "certificate", "key": "key"}
        flags = [word for flag, name in files.items() for word in (f"--{flag}", f"{name}.pem")]
        url = f"https://{self.host}:{PORT + 2}/v3/{path}"
        asked = attempt(
            "curl",
            "--silent",
            "--noproxy",
            "*",
            *flags,
            "--data",
            json.dumps(request),
            url,
            cwd=self.folder / "etcd",
        )
        return json.loads(succeed(asked))

    def leads_etcd(self):
        status = self.ask_etcd("maintenance/status", {})
        return status.get("leader") == status["header"]["member_id"]

    def snapshot(self):
        """Of a stopped member. Gives what puts it back."""
        succeed(attempt("cp", "-a", self.folder, f"{self.folder}.old"))

        def put_back():
            self.empty()
            Path(f"{self.folder}.old").rename(self.folder)

        return put_back

    def empty(self):
        shutil.rmtree(self.folder)

    def lose_the_archives_mount(self):
        """From its next start it finds the empty folder `bare` at the path `archive`."""
        self.mount_at_each_start("mount --bind bare archive")

    def lose_the_archives_identity(self):
        """From its next start it can mark the archive, but cannot archive there."""
        self.mount_at_each_start(
            "mount -t tmpfs bare bare; for history in archive/*/; do "
            "mkdir bare/${history#*/}; mount --bind $history bare/${history#*/}; done; "
            "mount --rbind bare archive"
        )

    def mount_at_each_start(self, commands):
        harness.prepare_machine("unshare", "--mount", "true")
        Path("bare").mkdir(exist_ok=True)
        self.launcher = ["unshare", "--mount", "sh", "-ec", f'{commands}; exec "$@"', "sh"]

    def serve_alone(self):
        """As a single server, on a folder that looks as a volume's snapshot would."""
        harness.pass_for_snapshot(self.folder)
        self.flags = ["--listen", self.address]
        self.start()

    def plug_in(self):
        """Gives it a network of its own, on the test's bridge."""
        self._holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self._holder.stdout.readline()
        self.launcher = ["nsenter", "--net", f"--target={self._holder.pid}"]
        shell(
            f"ip link add {self.name} up master br0 type veth"
            f" peer name eth0 netns {self._holder.pid}"
        )
        shell(f"ip link set lo up; ip addr add {self.host}/24 dev eth0; ip link set eth0 up", self)

    def deaf_to(self, *others):
        """It drops all that they send, and nothing else."""
        self.drop(*(f"ip saddr {other.host}" for other in others))

    def drop(self, *kinds):
        """It drops the packets that come in and match one of these, and nothing else."""
        rules = "".join(f"{kind} drop;" for kind in kinds)
        chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
        shell(f"nft 'flush ruleset; table ip faults {{ {chain}; }}'", self)


def shell(script, machine=None):
    succeed(attempt(*(machine.launcher if machine else []), "sh", "-ec", script))


class Cluster:
    """Only one that is `wired` can be partitioned. Others have loopback addresses of their own."""

    def __init__(self, *, wired=False):
        os.environ["RUNTIME_DIRECTORY"] = str(runtime_directory())
        subnet = "192.0.2" if wired else "127.{}.{}".format(*divmod(256 + os.getpid() % 65000, 256))
        self.machines = [Machine(number, f"{subnet}.{number}") for number in (1, 2, 3)]
        self.url = self.first_url = self.said = None
        self.console = None  # The machine on which the status is asked for, if not a client's.
        harness.ON_FAILURE.append(self._show_logs)
        if wired:
            skip_without(take_own_network() and shutil.which("nft"), "networks of its own, and nft")
            harness.prepare_machine(
                "ip", "link", "add", "br0", "up", "address", "02:00:00:00:00:64", "type", "bridge"
            )
            shell(f"ip addr add {subnet}.100/24 dev br0")
            for machine in self.machines:
                machine.plug_in()

    def _show_logs(self):
        lines = [
            f"{line[11:23]} {m.name}{line[24:]}"
            for m in self.machines
            for line in m.log().splitlines()
        ]
        print("\n".join(sorted(lines)))

    def begin(self):
        """Starts the first member, alone."""
        first = self.machines[0]
        first.enter("init")
        first.start()
        self.url = self.first_url = succeed(cli("url", first.folder))
        return first

    def grow(self, first):
        for machine in self.others(first):
            machine.enter("join", by=first)
            machine.start()
        self.await_whole()
        self.url = succeed(cli("url", first.folder))
        return self

    def form(self, *flags):
        for machine in self.machines:
            machine.flags = list(flags)
        return self.grow(self.begin())

    def others(self, *machines):
        return [machine for machine in self.machines if machine not in machines]

    def cli(self, *arguments, timeout=HANG_TIME / 2, **options):
        return cli(*arguments, "--url", self.url, "--timeout", timeout, **options)

    def status(self):
        if self.console:
            done = self.console.cli("cluster", "status", "--json", self.console.folder)
        else:
            done = self.cli("cluster", "status", "--json", timeout=10)
        silence = {"primary": None, "in_sync": [], "problems": [done.stderr], "members": []}
        return json.loads(done.stdout) if done.returncode == 0 else silence

    def await_status(self, is_wanted):
        deadline = time.monotonic() + HANG_TIME
        while not is_wanted(status := self.status()):
            assert time.monotonic() < deadline, status
            time.sleep(0.2)  # Each look costs every member a handshake.
        return status

    def await_whole(self):
        return self.await_status(
            lambda status: status.get("can_lose_one") and len(status["in_sync"]) == 3
        )

    def await_sound_members(self):
        """As await_whole, for a cluster of which some member lacks the archive."""
        return self.await_status(
            lambda status: (
                len(status["in_sync"]) == len(status.get("etcd_voters", ())) == 3
                and not any(one["trouble"] for one in status["members"])
            )
        )

    def await_same_commit(self):
        self.await_status(
            lambda status: (
                status["primary"] and len({one["commit"] for one in status["members"]}) == 1
            )
        )

    def await_anchors(self, *machines):
        """Until those machines remember the primary's newest commit."""
        commit = json.loads(succeed(self.cli("status", "--json")))["commit"]
        for machine in machines:
            harness.await_anchor(machine.address, commit)

    def await_problem(self, words):
        return self.await_status(lambda status: any(words in one for one in status["problems"]))

    def primary(self):
        name = self.await_status(lambda status: status["primary"])["primary"]
        return next(machine for machine in self.machines if machine.name == name)

    def roles(self):
        """The primary, and then the others."""
        return (primary := self.primary()), *self.others(primary)

    def running_member(self):
        return next(one for one in self.machines if one.process and one.process.poll() is None)

    def invite(self):
        return self.running_member().invite()

    def try_vouch(self, timeout=HANG_TIME / 2):
        return cli("cluster", "vouch", self.running_member().folder, "--timeout", timeout)

    def vouch(self):
        self.await_problem("vouch")
        succeed(self.try_vouch())

    def switch_over(self, *flags):
        done = self.cli("cluster", "switchover", *flags)
        assert done.returncode == 0, done.stderr

    def dissolve(self, *absent):
        """Gives the survivor. If a failover gets in the way, this does as the command says."""
        for _ in range(10):
            survivor = self.primary()
            self.said = (done := cli("cluster", "dissolve", survivor.folder)).stderr
            if done.returncode == 0:
                assert all(one.process.wait(HANG_TIME) == 0 for one in self.others(*absent))
                return survivor
            assert re.search(
                "does not serve|neither standby|did not stop as expected", done.stderr
            ), done.stderr
            for machine in self.others(*absent) if "`retired`" in done.stderr else []:
                if "is being dissolved" in machine.log().split(" ready on ")[-1]:
                    machine.process.wait(HANG_TIME)
                    (machine.folder / "retired").unlink(missing_ok=True)
                    machine.start()
        raise AssertionError(done.stderr)

    def cut_off(self, machine):
        machine.deaf_to(*self.others(machine))
        for other in self.others(machine):
            other.deaf_to(machine)

    def heal(self):
        for machine in self.machines:
            machine.deaf_to()

    def connect(self, **options):
        return strake.connect(self.url, **{"timeout": HANG_TIME, **options})

    def put(self, name, value):
        done = self.cli("put", name, input=value)
        assert done.returncode == 0, done.stderr
        return done.stdout.split()[-1]

    def get(self, name):
        done = self.cli("get", name)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def refuses_to_serve(self):
        """For three times as long as a takeover needs."""
        return self.cli("get", "part", timeout=4).returncode == harness.UNAVAILABLE


def take_own_network():
    """Says whether this process may have one."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if not shutil.which("ip") or ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        return False
    shell("ip link set lo up")
    return True


@functools.cache
def runtime_directory():
    """Memory that goes with the test, if it may have that."""
    return (
        harness.mount("run", "-t", "tmpfs", "run") if "PRIVATE_MOUNTS" in os.environ else Path.cwd()
    )


class Counting:
    """Clients that each add one to a shared object, again and again, and never see it go back."""

    def __init__(self, url, clients=3):
        self._connections = [strake.connect(url, timeout=HANG_TIME) for _ in range(clients)]
        [self._counter] = harness.make_objects(self._connections[0], file="counting")
        self._acknowledged, self._errors, self._done = [0], [], threading.Event()
        self._threads = [harness.background(self._count, db) for db in self._connections]
        self.await_progress()

    def _increment(self, tx):
        value = int(tx.read(self._counter)) + 1
        tx.write(self._counter, b"%d" % value)
        return value

    def _count(self, db):
        try:
            while not self._done.wait(0.01):
                least = max(self._acknowledged)
                assert int(harness.read(db, self._counter)) >= least, "a read was stale"
                self._acknowledged.append(db.update(self._increment))
        except (strake.Error, AssertionError) as error:
            self._errors.append(error)

    def await_progress(self):
        wanted = len(self._acknowledged) + 5 * len(self._threads)
        assert within(HANG_TIME, lambda: len(self._acknowledged) > wanted or self._errors)
        assert not self._errors, self._errors

    def audit(self):
        """No increment was lost, made twice or failed."""
        self.await_progress()
        self._done.set()
        for thread in self._threads:
            thread.join()
        assert not self._errors, self._errors
        final = int(harness.read(self._connections[0], self._counter))
        assert sorted(self._acknowledged) == list(range(final + 1))
