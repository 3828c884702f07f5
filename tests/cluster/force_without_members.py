"""A folder that has lost its list of members is not forced while the others serve."""

import os

from machines import Cluster

from harness import Server, cli, succeed

MISUSE, DENIED = 2, 5


def lose_the_list(machine):
    machine.stop()
    member = machine.folder / "member"
    member.write_bytes(bytes(member.stat().st_size))
    (machine.folder / "clustered").write_bytes(b"")  # As release 0.3.0 left it.


def force(machine, url=""):
    return cli(
        "cluster", "force", machine.folder, "--anyway", env={**os.environ, "STRAKE_URL": url}
    )


def test_until_they_have_been_asked():
    cluster = Cluster().form()
    damaged, *others = cluster.machines
    reader = succeed(cli("user", "add", damaged.folder, "reader", "--role", "read-only"))
    cluster.put("part", "saved")
    cluster.await_same_commit()
    lose_the_list(damaged)
    cluster.put("other", "later")
    for url, code, words in [
        ("", MISUSE, "in STRAKE_URL"),
        (cluster.first_url, MISUSE, "names only one member"),
        (Server().url, MISUSE, "not for this folder's database"),
        (reader, DENIED, "may be serving"),
        (cluster.url, MISUSE, "needs no forcing"),
    ]:
        done = force(damaged, url)
        assert (done.returncode, words in done.stderr) == (code, True), done.stderr

    for machine in others:
        machine.kill()
    succeed(force(damaged, cluster.url))
    damaged.serve_alone()
    assert cluster.get("part") == "saved"
