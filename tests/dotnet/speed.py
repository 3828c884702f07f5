"""Prints a table of the main calls' times, in nanoseconds, from C and C# on each runtime.

Give it a folder for the database. One in memory keeps the disk out of the time of a save.
"""

import sys
import tempfile
from pathlib import Path

from processes import attempt
from runtimes import BIN, BUILD, ROOT, on_linux, on_mono, on_windows, own_wine
from servers import Server

VARIABLES = {
    "LD_LIBRARY_PATH": str(BIN / "../lib"),
    "WINEPATH": str(BUILD / "strake/bin"),
    "DOTNET_TC_CallCountingDelayMs": "0",  # On one CPU, .NET would wait a second to optimize.
}


def output_of(*command, **variables):
    code, output = attempt(*command, **variables)
    assert code == 0, output
    return output


def measure(folder):
    source = ["-O2", f"-I{ROOT}/include", ROOT / "tests/dotnet/speed.c", "-lstrake", "-pthread"]
    output_of("cc", *source, f"-L{BIN}/../lib", "-o", folder / "speed")
    mingw = ["x86_64-w64-mingw32-gcc-posix", "-static"]
    output_of(*mingw, *source, f"-L{BUILD}", "-o", folder / "speed.exe")
    commands = {
        "C": [folder / "speed"],
        "C#": [*on_linux("Tests"), "speed"],
        "C# on Mono": [*on_mono("Tests"), "speed"],
        "C, wine": ["wine", folder / "speed.exe"],
        "C#, wine": [*on_windows("Tests"), "speed"],
    }
    columns = {}
    for name, command in commands.items():
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as home:
            server = Server(Path(home, "db"))
            try:
                server.start()
                lines = output_of(*command, STRAKE_URL=server.url, **VARIABLES).splitlines()
            finally:
                server.close()
        columns[name] = dict(line.split("\t") for line in lines)
    return columns


with own_wine(), tempfile.TemporaryDirectory() as programs:
    times = measure(Path(programs))
print("| |", " | ".join(times), "|")
print("|---" * (len(times) + 1) + "|")
for call in times["C"]:
    print("|", call, "|", " | ".join(f"{int(column[call]):,}" for column in times.values()), "|")
