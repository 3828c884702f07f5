"""Where the C# programs run. Each runtime gives the command for one of them."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from processes import DIES_WITH_US, HANG_TIME, wait_until

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("STRAKE_BIN") or ROOT / "build/bin")
BUILD = ROOT / "build-windows"
TOOLS = Path(os.environ["STRAKE_TOOLS"])


def on_linux(program, folder=BUILD / "programs/net8.0"):
    return [TOOLS / "dotnet/lib/dotnet/dotnet", folder / f"{program}.dll"]


def on_mono(program):
    return [TOOLS / "mono/bin/mono", BUILD / f"programs/net48/{program}.exe"]


def on_windows(program, folder=BUILD / "programs/net8.0"):
    return ["wine", TOOLS / "dotnet-windows/dotnet/dotnet.exe", folder / f"{program}.dll"]


RUNTIMES = (on_windows, on_linux, on_mono)


def room_in_memory():
    """A folder for a prefix, whose 700 MB would otherwise hold up the forces of other tests."""
    shared = os.statvfs("/dev/shm")
    fits = shared.f_bavail * shared.f_frsize > 4 << 30 and not shared.f_flag & os.ST_NOEXEC
    return "/dev/shm" if fits else None


@contextlib.contextmanager
def own_wine():
    """Gives this process a new wine prefix, and at the end stops all that runs in it."""
    for name in "DISPLAY", "WAYLAND_DISPLAY", "DOTNET_ROOT":
        os.environ.pop(name, None)
    # A crash must end its program, and not wait in the debugger.
    disabled = "winedbg.exe,winemenubuilder.exe,mshtml="
    with (
        tempfile.TemporaryDirectory(prefix="strake-wine-", dir=room_in_memory()) as prefix,
        tempfile.TemporaryDirectory(prefix="strake-") as scratch,
        Path(scratch, "wine.log").open("w+") as log,
    ):
        os.environ.update(
            WINEPREFIX=prefix,
            WINEDEBUG="-all",
            WINEDLLOVERRIDES=disabled,
            TMPDIR=scratch,
            LC_ALL="C.UTF-8",
            DOTNET_EnableDiagnostics="0",
            DOTNET_ROLL_FORWARD="Major",
            DOTNET_SYSTEM_GLOBALIZATION_INVARIANT="1",
        )
        # Wine's own processes start here, or they would hold a test's pipes open.
        apart = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
        serve = [*DIES_WITH_US, "wineserver", "--foreground", "--persistent"]
        with subprocess.Popen(serve, **apart) as server:
            try:
                # A second wineserver cannot ask: two that start together each make a folder.
                listening = Path(f"/proc/{server.pid}/cwd/socket")
                wait_until(lambda: server.poll() is not None or listening.is_socket())
                without_mono = {**os.environ, "WINEDLLOVERRIDES": f"mscoree,{disabled}"}
                boot = ["wine", "wineboot", "--init"]
                done = subprocess.run(
                    boot, env=without_mono, timeout=HANG_TIME, check=False, **apart
                )
                assert done.returncode == 0 and server.poll() is None, Path(log.name).read_text()
                yield
            finally:
                server.send_signal(signal.SIGINT)  # It ends its processes first.


def as_plug_in(folder):
    """Copies the programs there without the lists that tell .NET where native libraries are."""
    lists = shutil.ignore_patterns("*.deps.json")
    return shutil.copytree(BUILD / "programs/net8.0", folder, ignore=lists)
