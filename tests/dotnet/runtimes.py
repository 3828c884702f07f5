"""Where the C# programs run. Each runtime gives the command for one of them."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("STRAKE_BIN") or ROOT / "build/bin")
BUILD = ROOT / "build-windows"
TOOLS = Path(os.environ["STRAKE_TOOLS"])
HANG_TIME = 180  # Only a hang takes this long.


def on_linux(program, folder=BUILD / "programs/net8.0"):
    return [TOOLS / "dotnet/lib/dotnet/dotnet", folder / f"{program}.dll"]


def on_mono(program):
    return [TOOLS / "mono/bin/mono", BUILD / f"programs/net48/{program}.exe"]


def on_windows(program, folder=BUILD / "programs/net8.0"):
    return ["wine", TOOLS / "dotnet-windows/dotnet/dotnet.exe", folder / f"{program}.dll"]


RUNTIMES = (on_windows, on_linux, on_mono)


@contextlib.contextmanager
def own_wine():
    """Gives this process a new wine prefix, and at the end stops all that runs in it."""
    with tempfile.TemporaryDirectory(prefix="strake-wine-") as home:
        Path(home, "prefix").mkdir()
        for name in "DISPLAY", "WAYLAND_DISPLAY", "DOTNET_ROOT":
            os.environ.pop(name, None)
        # A crash must end its program, and not wait in the debugger.
        disabled = "winedbg.exe,winemenubuilder.exe,mshtml="
        os.environ.update(
            WINEPREFIX=f"{home}/prefix",
            WINEDEBUG="-all",
            WINEDLLOVERRIDES=disabled,
            TMPDIR=home,
            LC_ALL="C.UTF-8",
            DOTNET_EnableDiagnostics="0",
            DOTNET_ROLL_FORWARD="Major",
            DOTNET_SYSTEM_GLOBALIZATION_INVARIANT="1",
        )
        log = Path(home, "log")
        with log.open("w") as output:
            # Wine's own processes would otherwise hold a test's pipes open.
            apart = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
            try:
                subprocess.run(["wineserver", "--persistent"], check=True, **apart)
                without_mono = {**os.environ, "WINEDLLOVERRIDES": f"mscoree,{disabled}"}
                boot = ["wine", "wineboot", "--init"]
                done = subprocess.run(
                    boot, env=without_mono, timeout=HANG_TIME, check=False, **apart
                )
                assert done.returncode == 0, log.read_text()
                yield
            finally:
                subprocess.run(["wineserver", "--kill"], check=False, **apart)
                subprocess.run(["wineserver", "--wait"], timeout=HANG_TIME, check=False, **apart)


def as_plug_in(folder):
    """Copies the programs there without the lists that tell .NET where native libraries are."""
    lists = shutil.ignore_patterns("*.deps.json")
    return shutil.copytree(BUILD / "programs/net8.0", folder, ignore=lists)
