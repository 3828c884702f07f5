"""Unknown members of a dump's lines make no difference."""

from pathlib import Path

from harness import Server, cli, succeed


def test_in_an_unknown_member():
    first, rest = succeed(Server().cli("dump")).split("\n", 1)
    for number in "1", "1e400", "18446744073709551616":
        Path("dump").write_text(f'{first[:-1]},"note":{number}}}\n{rest}\n')
        done = cli("load", "dump", f"with {number}")
        assert done.returncode == 0, f"with {number}: {done.stderr}"
