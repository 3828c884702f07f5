"""A backup gets the archive past a newest file that is read-only."""

from pathlib import Path

from harness import succeed, within
from operating import archived, put


def test_after_a_kill():
    server = archived(launcher=("setpriv", "--bounding-set", "-dac_override"))
    put(server, "archived")
    server.kill()
    max(Path("archive").glob("*/*.log")).chmod(0o400)
    server.start()
    put(server, "confirmed")
    succeed(server.cli("backup", "second"))
    assert within(15, lambda: server.health() == "ok"), server.health()
