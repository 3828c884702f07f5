"""Starts and stops the servers that the benchmarks measure, each on loopback."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from typing import NamedTuple


class Server(NamedTuple):
    url: str
    pid: int | None = None  # If one process does all its work.


def pinned(cores, command):
    """The command, confined to a list of cores such as 0-7, if there is one."""
    return (["taskset", "-c", cores] if cores else []) + [str(word) for word in command]


@contextlib.contextmanager
def serving(command, cores, log, ready, stop=signal.SIGTERM, **popen):
    """Runs a server until the block ends. Yields the match of `ready` in its log, and its pid."""
    with open(log, "w") as output:
        server = subprocess.Popen(
            pinned(cores, command), stdout=output, stderr=subprocess.STDOUT, **popen
        )
    try:
        while not (found := re.search(ready, log.read_text(errors="replace"))):
            if server.poll() is not None:
                raise SystemExit(f"{command[0]} did not start:\n{log.read_text()}")
            time.sleep(0.05)
        yield found, server.pid
    finally:
        if server.poll() not in (None, -stop):
            print(f"{command[0]} ended with {server.returncode}:\n{log.read_text()[-2000:]}")
        server.send_signal(stop)
        try:
            server.wait(30)
        except subprocess.TimeoutExpired:
            server.kill()
            server.wait()


@contextlib.contextmanager
def strake(options, folder, port=0, **popen):
    program = options.build / "bin/strake"
    database = folder / "database"
    if not database.exists():
        subprocess.run([program, "init", database], check=True, capture_output=True)
    command = [program, "serve", database, "--listen", f"127.0.0.1:{port}"]
    command += ["--memory", options.memory, *options.serve_options.split()]
    ready = r"ready.*?(127\.0\.0\.1:\d+)"
    with serving(command, options.server_cores, folder / "log", ready, **popen) as (found, pid):
        url = [program, "url", database, "--address", found[1]]
        yield Server(subprocess.check_output(url, text=True).strip(), pid)


@contextlib.contextmanager
def floor(options, folder):
    command = [options.build / "bin/strake-bench", "floor", folder, "--objects", options.objects]
    with serving(command, options.server_cores, folder / "log", r"ready (\S+)\n") as (found, pid):
        yield Server(found[1], pid)


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


POSTGRES_SETTINGS = {
    "listen_addresses": "127.0.0.1",
    "unix_socket_directories": "",
    "wal_buffers": "256MB",
    "min_wal_size": "6GB",
    "max_wal_size": "6GB",
    "jit": "off",
    "plan_cache_mode": "force_generic_plan",
    "enable_seqscan": "off",
    "enable_bitmapscan": "off",
    "enable_hashjoin": "off",
    "enable_mergejoin": "off",
    "enable_memoize": "off",
    "max_parallel_workers_per_gather": "0",
    "max_pred_locks_per_transaction": "4096",
    "max_pred_locks_per_relation": "100000",
    "log_min_messages": "log",
}
WAL_SEGMENT_MIB = 256


def postgres(layout):
    @contextlib.contextmanager
    def start(options, folder):
        programs, database, port = options.peers / "bin", folder / "database", free_port()
        account = {"user": "nobody", "cwd": "/"} if os.getuid() == 0 else {}  # It will not be root.
        if fresh := not database.exists():
            database.mkdir()
            if account:
                shutil.chown(database, account["user"])
            init = [programs / "initdb", "-U", "postgres", "-A", "trust", database]
            init += [f"--wal-segsize={WAL_SEGMENT_MIB}"]
            subprocess.run(init, check=True, stdout=subprocess.DEVNULL, **account)
        command = [programs / "postgres", "-D", database, "-p", port]
        command += [f"--{name}={value}" for name, value in POSTGRES_SETTINGS.items()]
        command += [f"--shared_buffers={1024 + options.objects * 700 // 2**20}MB"]  # It all fits.
        command += options.peer_options.split()
        log, ready = folder / "log", "ready to accept"
        with serving(command, options.server_cores, log, ready, signal.SIGINT, **account):
            if fresh:  # Log segments are made now, and only recycled while it is timed.
                psql = [programs / "psql", "-h", "127.0.0.1", "-p", str(port), "-U", "postgres"]
                switch = "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal();\n"
                script = switch * (6 * 1024 // WAL_SEGMENT_MIB) + "CHECKPOINT;"
                subprocess.run(psql, input=script, text=True, check=True, capture_output=True)
            yield Server(f"postgres-{layout}://127.0.0.1:{port}/{options.pools or '10/8'}")

    return start


@contextlib.contextmanager
def valkey(options, folder):
    port = free_port()
    command = [options.peers / "bin/valkey-server", "--bind", "127.0.0.1", "--port", port]
    command += ["--dir", folder, "--appendonly", "yes", "--appendfsync", "always", "--save", ""]
    command += ["--auto-aof-rewrite-percentage", "0", "--io-threads", "8"]
    command += options.peer_options.split()
    with serving(command, options.server_cores, folder / "log", "Ready to accept"):
        yield Server(f"valkey://127.0.0.1:{port}/{options.pools or '64/64'}")


# Each is a context manager that yields a Server.
PEERS = {
    "postgres-objects": postgres("objects"),
    "postgres-groups": postgres("groups"),
    "valkey": valkey,
}
SYSTEMS = {"strake": strake, "floor": floor} | PEERS
