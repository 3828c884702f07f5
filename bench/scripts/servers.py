"""Starts and stops the servers that bench/scripts/suite measures, each on loopback."""

import contextlib
import re
import subprocess
import time


def pinned(cores, command):
    """The command, confined to a list of cores such as 0-7, if there is one."""
    return (["taskset", "-c", cores] if cores else []) + [str(word) for word in command]


@contextlib.contextmanager
def serving(command, cores, log, ready, **popen):
    """Runs a server until the block ends. Yields the match of `ready` in its log."""
    with open(log, "w") as output:
        server = subprocess.Popen(
            pinned(cores, command), stdout=output, stderr=subprocess.STDOUT, **popen
        )
    try:
        while not (found := re.search(ready, log.read_text(errors="replace"))):
            if server.poll() is not None:
                raise SystemExit(f"{command[0]} did not start:\n{log.read_text()}")
            time.sleep(0.05)
        yield found
    finally:
        if server.poll() is not None:
            print(f"{command[0]} ended with {server.returncode}:\n{log.read_text()[-2000:]}")
        server.terminate()
        try:
            server.wait(30)
        except subprocess.TimeoutExpired:
            server.kill()
            server.wait()


@contextlib.contextmanager
def strake(options, folder):
    program = options.build / "bin/strake"
    database = folder / "database"
    if not database.exists():
        subprocess.run([program, "init", database], check=True, capture_output=True)
    command = [program, "serve", database, "--listen", "127.0.0.1:0", "--memory", options.memory]
    command += options.serve_options.split()
    ready = r"ready.*?(127\.0\.0\.1:\d+)"
    with serving(command, options.server_cores, folder / "log", ready) as found:
        url = [program, "url", database, "--address", found[1]]
        yield subprocess.check_output(url, text=True).strip()


@contextlib.contextmanager
def floor(options, folder):
    command = [options.build / "bin/strake-bench", "floor", folder, "--objects", options.objects]
    with serving(command, options.server_cores, folder / "log", r"ready (\S+)\n") as found:
        yield found[1]


# Each is a context manager that yields a URL.
SYSTEMS = {"strake": strake, "floor": floor}
