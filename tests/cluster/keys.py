"""Only a member's folder, and the invitations that it issues, lead to the cluster's keys."""

import os
from pathlib import Path

from machines import Cluster

from harness import HANG_TIME, cli, succeed, without_anchors

MISUSE, DENIED = 2, 5


def join(machine, *flags, **options):
    words = "cluster", "join", machine.folder, "--address", machine.address
    return machine.cli(*words, "--timeout", HANG_TIME / 2, *flags, **options)


def test_an_administrators_url_makes_no_member():
    cluster = Cluster()
    first, joiner = cluster.begin(), cluster.machines[1]
    secret = cluster.url.split(":")[2].split("@")[0]
    for refusal in (
        join(joiner, "--url", cluster.url),
        join(joiner, "--invitation", cluster.url),
        join(joiner, env={**os.environ, "STRAKE_URL": cluster.url}),
        join(joiner, "--invitation", "-", input=""),
        join(joiner, "--invitation", first.invite()[:-30]),
    ):
        assert refusal.returncode == MISUSE, refusal.stderr
        assert "strake cluster invite DIR" in refusal.stderr
        assert secret not in refusal.stderr

    issued = first.invite().split("//")[1].split(":")[0]
    url = succeed(cli("user", "add", first.folder, issued, "--role", "administrator"))
    disguised = url.replace("strake://", "strake-invitation://")
    assert join(joiner, "--invitation", disguised).returncode == DENIED
    assert not joiner.folder.exists()
    assert len(cluster.status()["members"]) == 1


def test_one_invitation_serves_by_standard_input_and_by_the_environment():
    cluster = Cluster()
    first, second, third = cluster.machines
    invitation = cluster.begin().invite()
    assert cli("status", "--url", invitation).returncode == MISUSE
    succeed(join(second, "--invitation", "-", input=invitation + "\n"))
    second.start()
    succeed(join(third, env={**os.environ, "STRAKE_INVITATION": invitation}))
    third.start()
    cluster.await_whole()
    assert invitation.split(":")[2].split("@")[0] not in first.log()


def test_an_invitation_ends_with_its_cluster():
    cluster = Cluster()
    first, joiner = cluster.begin(), cluster.machines[1]
    invitation = first.invite()
    first.stop()
    succeed(cli("cluster", "force", first.folder))
    first.start()
    assert join(joiner, "--invitation", invitation).returncode == DENIED
    assert not joiner.folder.exists()
    succeed(cli("init", "single"))
    assert cli("cluster", "invite", "single").returncode == 15


def test_revoking_an_administrator_ends_its_power_and_raises_no_problem():
    cluster = Cluster()
    first = cluster.begin()
    cluster.url = succeed(cli("user", "add", first.folder, "leaver", "--role", "administrator"))
    leaver = cluster.url
    cluster.grow(first).put("part", "secret")
    for name in "leaver", "admin":
        succeed(cli("user", "revoke", first.folder, name))
    cluster.url = succeed(cli("user", "add", first.folder, "admin", "--role", "administrator"))
    cluster.put("part", "later")  # Its group tells the standbys that the revocations are durable.
    cluster.await_same_commit()
    for command in ["get", "part"], ["cluster", "status"], ["cluster", "switchover"]:
        assert cli(*command, "--url", leaver).returncode == DENIED, command
    cluster.await_status(lambda status: status["primary"] and not status["problems"])
    assert not list(Path().glob("machine-?/key-holders"))


def test_a_revoked_administrator_cannot_vouch_for_an_old_disk_and_one_that_lagged():
    without_anchors()
    cluster = Cluster().form()
    old, lost, lagging = cluster.machines
    leaver = succeed(cli("user", "add", lost.folder, "leaver", "--role", "administrator"))
    cluster.put("part", "secret")
    cluster.await_same_commit()
    old.stop()
    roll_back = old.snapshot()
    old.start()
    cluster.await_whole()
    lagging.stop()
    succeed(cli("user", "revoke", lost.folder, "leaver"))
    old.kill()
    lost.kill()
    roll_back()
    succeed(cli("adopt", old.folder, "--current"))  # As a volume's snapshot would look.
    old.start()
    lagging.start()
    cluster.await_problem("vouch")
    cluster.url = leaver
    assert "strake cluster vouch DIR" in cluster.cli("cluster", "vouch").stderr
    fetch = "cluster", "replace", lost.name, "taken", "--address", lost.address
    assert cluster.cli(*fetch).returncode == MISUSE
    assert cluster.refuses_to_serve(), "a revoked account has read"
