"""Members that missed a revocation give the keys to no revoked administrator."""

import time

from machines import Cluster

from harness import cli, require, succeed, within


def expect_refusal(*, vouch):
    cluster = Cluster(wired=True).form()
    old, lost, lagging = cluster.machines
    leaver = succeed(cli("user", "add", lost.folder, "leaver", "--role", "administrator"))
    cluster.put("part", "secret")
    cluster.await_same_commit()
    old.stop()
    put_back = old.snapshot()
    old.start()
    cluster.await_whole()
    cluster.cut_off(lagging)
    require(within(30, lambda: cluster.primary() is not lagging), "another primary")
    succeed(cli("user", "revoke", lost.folder, "leaver"))
    old.kill()
    lost.kill()
    put_back()
    succeed(cli("adopt", old.folder, "--current"))  # As a volume's snapshot would look.
    if vouch:
        lagging.kill()
        lagging.start()
    time.sleep(3)  # What was on its way to it is given up.
    old.start()
    cluster.heal()
    time.sleep(3)
    if vouch:
        cli("cluster", "vouch", "--url", leaver)
    fetch = "cluster", "replace", lost.name, "taken", "--address", lost.address, "--url", leaver
    assert not within(10, lambda: not lost.cli(*fetch).returncode), "a revoked account got the keys"


def test_that_never_restarted():
    expect_refusal(vouch=False)


def test_once_the_revoked_account_has_vouched():
    expect_refusal(vouch=True)
