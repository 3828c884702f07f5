"""Small faults of the operator's tools."""

from pathlib import Path

from harness import Server, cli, fill, small_disk


def test_revoke_on_a_full_disk():
    disk = small_disk("100m")
    server = Server(folder=disk / "db")
    server.account("guest", "read-only")
    fill(disk)
    done = cli("user", "revoke", server.folder, "guest")
    assert done.returncode == 0, done.stderr


def test_size_with_a_leading_zero():
    Path("strake.toml").write_text('memory = "016MiB"\n')
    done = cli("serve", "no database", "--config", "strake.toml")
    assert "must be from 16MiB" not in done.stderr, done.stderr
