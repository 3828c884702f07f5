"""The folders that a released version's cluster left. See tests/compatibility/README.md."""

import os
from pathlib import Path

from machines import runtime_directory, take_own_network

from harness import HANG_TIME, SOURCE, attempt, cli, skip_without, succeed


def expect_to_serve_again(fixture):
    os.environ["RUNTIME_DIRECTORY"] = str(runtime_directory())
    skip_without(take_own_network(), "a network of its own, for the fixture's ports")
    succeed(attempt("tar", "-xf", SOURCE / "tests/compatibility" / fixture))

    def ask(*words, account="admin", **options):
        url = Path(f"{account}.url").read_text().strip()
        return cli(*words, "--url", url, "--timeout", HANG_TIME / 2, **options)

    for member in Path("yard").glob("server-?"):  # Unpacking made copies of them.
        succeed(cli("adopt", member, "--current"))
    try:
        succeed(cli("cluster", "start", "yard"))
        for name in "first", "second":
            assert succeed(ask("get", name)) == name
            assert succeed(ask("outcome", Path(f"{name}.id").read_text())).startswith("committed")
        assert "revoked" in ask("status", account="leaver").stderr
        succeed(ask("put", "third", input="third"))
    finally:
        cli("cluster", "stop", "yard")


def test_a_killed_cluster_of_format_4_serves_again():
    expect_to_serve_again("format-4-cluster.tar.xz")


def test_a_killed_cluster_of_format_5_serves_again():
    expect_to_serve_again("format-5-cluster.tar.xz")


def test_a_killed_cluster_of_format_6_serves_again():
    expect_to_serve_again("format-6-cluster.tar.xz")
