"""Runs the C# tests, the examples and the crowds on each runtime. See scripts/test-windows."""

import os
import select
import signal
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from processes import DIES_WITH_US, HANG_TIME, attempt
from runtimes import BUILD, RUNTIMES, as_plug_in, on_linux, on_windows, own_wine
from servers import Cluster, Server, strake


class Program:
    """One that runs until its input ends, and answers in lines."""

    def __init__(self, command, url):
        self.process = subprocess.Popen(
            [*DIES_WITH_US, *command],
            env={**os.environ, "STRAKE_URL": url},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )

    def read_line(self):
        assert select.select([self.process.stdout], [], [], HANG_TIME)[0], f"{self} hangs"
        line = self.process.stdout.readline().decode().strip()
        assert line, f"{self} ended with {self.process.wait(HANG_TIME)}"
        return line

    def read_number(self, name):
        return int(self.read_line().removeprefix(name))

    def close(self):
        with self.process:
            self.process.kill()

    def __str__(self):
        return " ".join(map(str, self.process.args[len(DIES_WITH_US) :]))


class Case(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def keep(self, closable):
        self.addCleanup(closable.close)
        return closable

    def started(self, servers):
        self.keep(servers).start()
        return servers


class Interface(Case):
    def test_every_call_on_every_runtime(self):
        server = self.keep(Server(self.folder / "db"))
        urls = {
            "STRAKE_URL": server.url,
            "STRAKE_ANN_URL": server.add_user("ann", "read-write"),
            "STRAKE_GUEST_URL": server.add_user("guest", "read-only"),
            "STRAKE_LIMITED_URL": server.add_user("sub", "limited"),
            "STRAKE_REVOKED_URL": server.add_user("left", "read-write"),
            "STRAKE_STOPPED_URL": self.keep(Server(self.folder / "stopped")).url,
        }
        strake("user", "revoke", server.folder, "left")
        server.start()
        for runtime in RUNTIMES:
            with self.subTest(runtime.__name__):
                code, output = attempt(*runtime("Tests"), **urls)
                self.assertEqual(code, 0, output)
                self.assertRegex(output, r"\d+ passed, 0 failed$")


class Examples(Case):
    def setUp(self):
        super().setUp()
        self.url = self.started(Server(self.folder / "db")).url

    def test_stock_in_c_on_windows(self):
        def stock(*arguments):
            program = BUILD / "bin/stock.exe"
            libraries = str(BUILD / "strake/bin")
            return attempt("wine", program, *arguments, STRAKE_URL=self.url, WINEPATH=libraries)

        self.assertEqual(stock("nut", "5"), (0, "nut 5"))
        self.assertEqual(stock("bolt", "2"), (0, "bolt 2"))
        self.assertEqual(stock("nut", "-6"), (1, "there are too few"))
        self.assertEqual(stock(), (0, "bolt 2\nnut 5"))

    def test_weights_in_c_sharp(self):
        def move(*arguments, runtime=on_linux):
            return attempt(*runtime("Weights"), "keel", *arguments, STRAKE_URL=self.url)

        for name in "keel", "däck":
            strake("put", name, text="1000", STRAKE_URL=self.url)
        with ThreadPoolExecutor(4) as pool:
            moves = list(pool.map(lambda r: move("däck", "10", runtime=r), RUNTIMES * 3))
        # Windows prints in its console's code page.
        self.assertEqual(
            sorted((code, *output.split()[1::2]) for code, output in moves),
            [(0, f"{1000 - grams},", f"{1000 + grams}") for grams in range(90, 0, -10)],
        )
        self.assertEqual(move("däck", "-10"), (0, "keel 920, däck 1080"))
        self.assertEqual(move("däck", "921"), (1, "keel is too light"))
        self.assertEqual(move("mast", "1"), (1, "no part is named mast"))
        holder = self.keep(Program([*on_linux("Tests"), "claim", "keel", "Ana"], self.url))
        self.assertEqual(holder.read_line(), "ready")
        self.assertIn("Ana", move("däck", "1", runtime=on_windows)[1])
        self.assertEqual(strake("get", "keel", STRAKE_URL=self.url), "920")

    def test_a_plug_in_finds_its_native_library(self):
        folder = as_plug_in(self.folder / "plug-in å")
        for runtime in on_windows, on_linux:
            rolled_up = attempt(*runtime("Weights", folder), STRAKE_URL=self.url)
            self.assertEqual(rolled_up, (0, "0 parts weigh 0"))


class Faults(Case):
    """A crowd on each runtime edits the same parts, and checks each total. See Crowd.cs."""

    def edit_through_crashes(self, servers, crashes):
        crowds = [self.keep(Program([*on("Tests"), "crowd"], servers.url)) for on in RUNTIMES]

        def sessions_after_more_work():
            for crowd in crowds:
                crowd.process.stdin.write(b"\n")
            return [crowd.read_number("sessions") for crowd in crowds]

        sessions_after_more_work()
        for _ in range(crashes):
            servers.crash()
            sessions = sessions_after_more_work()
        self.assertGreater(min(sessions), crashes)

        for crowd in crowds:
            crowd.process.stdin.close()
        added = sum(crowd.read_number("added") for crowd in crowds)
        self.assertEqual([crowd.process.wait(HANG_TIME) for crowd in crowds], [0] * len(crowds))
        rolled_up = attempt(*on_windows("Weights"), STRAKE_URL=servers.url)
        self.assertEqual(rolled_up, (0, f"200 parts weigh {200 * 1000 + added}"))

    def test_totals_are_exact_through_kills_of_the_server(self):
        self.edit_through_crashes(self.started(Server(self.folder / "db")), crashes=3)

    def test_totals_are_exact_through_a_failover(self):
        self.edit_through_crashes(self.started(Cluster(self.folder / "yard")), crashes=1)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that all is cleaned up.
    with own_wine():
        sys.exit(not unittest.main(exit=False).result.wasSuccessful())
