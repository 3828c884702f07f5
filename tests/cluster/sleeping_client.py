"""A switchover does not wait for a client that has no read lease."""

import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from machines import Cluster

from harness import make_objects, within, write

READ_LEASE = 0.5
IDLER = "import strake, sys; db = strake.connect(sys.argv[1]); print(flush=True); input()"


def test_in_a_switchover():
    cluster = Cluster()
    cluster.form()

    db = cluster.connect()
    [part] = make_objects(db)

    def time_to_save():
        began = time.monotonic()
        write(db, part, b"saved")
        return time.monotonic() - began

    def is_prompt():
        """Waiting for the sleeper takes a whole lease, however fast the machine is."""
        command = [sys.executable, "-c", IDLER, cluster.url]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as idler:
            idler.stdout.readline()
            time.sleep(2 * READ_LEASE)
            idler.send_signal(signal.SIGSTOP)
            with ThreadPoolExecutor() as pool:
                switchover, longest = pool.submit(cluster.switch_over), 0
                while not switchover.done():
                    longest = max(longest, time_to_save())
            idler.kill()
        switchover.result()
        longest = max(longest, time_to_save())
        cluster.await_whole()
        return longest < 0.8 * READ_LEASE

    assert within(40, is_prompt), "every switchover waited for a read lease"
