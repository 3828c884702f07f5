"""Members that return on old folders or empty ones."""

from machines import Cluster

from harness import HANG_TIME, cli, succeed, within, without_anchors


def test_an_old_folder_and_a_member_that_was_off_wait_for_the_third():
    without_anchors()
    cluster = Cluster().form()
    a, b, c = cluster.machines
    cluster.put("part", "old")
    a.stop()
    put_back = a.snapshot()
    a.start()
    cluster.await_whole()
    c.kill()
    cluster.put("part", "acknowledged")
    a.kill()
    b.kill()
    put_back()
    a.start()
    c.start()
    assert cluster.refuses_to_serve()
    cluster.await_problem("In doubt")
    refusal = cluster.try_vouch()
    assert refusal.returncode != 0
    assert "copy" in refusal.stderr
    b.start()
    assert cluster.get("part") == "acknowledged"
    cluster.await_whole()


def test_the_first_member_does_not_serve_its_folder_from_when_it_was_alone():
    without_anchors()
    cluster = Cluster()
    first = cluster.begin()
    cluster.put("part", "old")
    first.stop()
    put_back = first.snapshot()
    first.start()
    cluster.vouch()
    cluster.grow(first)
    cluster.put("part", "acknowledged")
    for machine in cluster.machines:
        machine.kill()
    put_back()
    succeed(cli("adopt", first.folder, "--current"))  # As a volume's snapshot would look.
    first.start()
    assert cluster.refuses_to_serve()
    for machine in cluster.others(first):
        machine.start()
    assert cluster.get("part") == "acknowledged"


def test_a_member_that_is_alone_needs_an_operator_after_a_crash_or_on_an_older_log():
    without_anchors()
    cluster = Cluster()
    first = cluster.begin()
    cluster.put("part", "old")
    first.kill()
    put_back = first.snapshot()
    first.start()
    cluster.vouch()
    cluster.put("part", "new")
    first.stop()
    put_back()
    succeed(cli("adopt", first.folder, "--current"))
    first.start()
    assert cluster.refuses_to_serve()


def test_a_member_that_is_alone_does_not_serve_a_folder_that_lacks_only_a_revocation():
    without_anchors()
    cluster = Cluster()
    first = cluster.begin()
    cluster.put("part", "saved")
    succeed(cli("user", "add", first.folder, "ann"))
    first.stop()
    put_back = first.snapshot()
    first.start()
    cluster.vouch()
    succeed(cli("user", "revoke", first.folder, "ann"))
    first.stop()
    put_back()
    succeed(cli("adopt", first.folder, "--current"))
    first.start()
    assert cluster.refuses_to_serve()


def test_clients_pass_over_a_folder_from_before_the_cluster():
    without_anchors()
    cluster = Cluster()
    first = cluster.machines[0]
    succeed(cli("init", first.folder))
    put_back = first.snapshot()
    cluster.form().put("part", "saved")
    first.kill()
    put_back()
    first.serve_alone()
    assert cluster.get("part") == "saved"


def test_the_primary_stops_a_server_on_a_folder_from_before_the_cluster():
    without_anchors()
    cluster = Cluster()
    first = cluster.machines[0]
    succeed(cli("init", first.folder))
    put_back = first.snapshot()
    cluster.form().put("part", "saved")
    first.kill()
    put_back()
    first.serve_alone()
    assert within(HANG_TIME, lambda: first.process.poll() == 19)


def test_clients_pass_over_a_folder_from_between_two_clusters():
    without_anchors()
    cluster = Cluster().form()
    cluster.put("part", "old")
    first, earlier_url = cluster.dissolve(), cluster.url
    for machine in cluster.others(first):
        machine.empty()
    put_back = first.snapshot()
    first.enter("init")
    first.start()
    cluster.grow(first).put("part", "acknowledged")
    assert succeed(cli("get", "part", "--url", earlier_url)) == "acknowledged"
    first.kill()
    put_back()
    first.serve_alone()
    assert cluster.get("part") == "acknowledged"


def test_clients_pass_over_an_earlier_history_but_follow_a_restore():
    without_anchors()
    cluster = Cluster()
    first = cluster.machines[0]
    succeed(cli("init", first.folder))
    put_back = first.snapshot()
    succeed(cli("adopt", first.folder, "--new-history"))
    cluster.form().put("part", "saved")
    succeed(cluster.cli("backup", "backup"))
    first.kill()
    put_back()
    first.serve_alone()
    assert cluster.get("part") == "saved"
    for machine in cluster.machines:
        machine.kill()
    first.empty()
    succeed(cli("restore", "backup", first.folder))
    first.start()
    assert cluster.get("part") == "saved"


def test_a_member_that_is_alone_may_be_stopped_as_soon_as_it_has_started():
    cluster = Cluster()
    first = cluster.begin()
    for _ in range(3):
        first.stop()
        first.start()
    cluster.vouch()
    cluster.put("part", "saved")


def test_a_member_that_is_alone_needs_an_operator_after_a_clean_stop_too():
    cluster = Cluster()
    first = cluster.begin()
    cluster.put("part", "old")
    first.stop()  # It may now be moved, and serve elsewhere.
    first.start()
    assert cluster.refuses_to_serve()
    cluster.vouch()
    assert cluster.get("part") == "old"


def test_a_folder_that_lost_its_member_file_is_no_single_server():
    cluster = Cluster().form()
    _, standby, _ = cluster.roles()
    standby.kill()
    (standby.folder / "member").unlink()
    assert cli("user", "revoke", standby.folder, "admin").returncode == 4
    refusal = cli("serve", standby.folder, "--listen", standby.address)
    assert refusal.returncode == 12
    assert "cluster replace" in refusal.stderr


def test_a_folder_with_a_damaged_member_file_is_not_forced_while_the_others_serve():
    cluster = Cluster().form()
    first = cluster.machines[0]
    first.stop()
    cluster.put("part", "saved")
    member = first.folder / "member"
    member.write_bytes(bytes(member.stat().st_size))
    assert "needs no forcing" in cli("cluster", "force", first.folder, "--anyway").stderr


def test_the_last_folder_is_forced_though_it_lost_its_member_file():
    cluster = Cluster()
    last = cluster.begin()
    cluster.put("part", "saved")
    last.kill()
    (last.folder / "member").unlink()
    assert "--anyway" in cli("cluster", "force", last.folder).stderr
    succeed(cli("cluster", "force", last.folder, "--anyway"))
    last.serve_alone()
    assert cluster.get("part") == "saved"


def test_a_members_folder_is_not_adopted_as_a_second_server():
    cluster = Cluster().form()
    _, standby, _ = cluster.roles()
    standby.kill()
    refusal = cli("adopt", standby.folder, "--new-history")
    assert refusal.returncode == 15
    assert "cluster force" in refusal.stderr
    standby.start()
    cluster.await_whole()


def test_clients_pass_over_a_restore_at_a_members_address_while_the_cluster_serves():
    without_anchors()
    cluster = Cluster().form()
    first = cluster.machines[0]
    cluster.put("part", "old")
    succeed(cluster.cli("backup", "backup"))
    first.stop()
    cluster.put("part", "acknowledged")
    first.empty()
    succeed(cli("restore", "backup", first.folder))
    first.serve_alone()
    assert cluster.get("part") == "acknowledged"


def test_two_go_on_after_a_power_cut_once_they_are_vouched_for():
    cluster = Cluster().form()
    saved = cluster.put("part", "saved")
    lost, *survivors = cluster.roles()
    for machine in cluster.machines:
        machine.kill()
    lost.empty()
    for machine in survivors:
        machine.start()
    cluster.await_problem("vouch")
    assert cluster.refuses_to_serve()
    succeed(cluster.try_vouch())
    assert succeed(cluster.cli("outcome", saved)).startswith("committed")
    lost.enter("replace", lost.name, by=cluster)
    lost.start()
    assert cluster.await_whole()["etcd_voters"] == sorted(one.name for one in cluster.machines)
    assert lost.name == "server-4"


def test_three_go_on_after_a_power_cut_that_emptied_one():
    cluster = Cluster().form()
    cluster.put("part", "saved")
    lost, *survivors = cluster.roles()
    for machine in cluster.machines:
        machine.kill()
    lost.empty()
    for machine in survivors:
        machine.start()
    lost.enter("replace", lost.name, by=cluster)
    lost.start()
    assert cluster.get("part") == "saved"
    cluster.await_whole()


def test_one_survivor_is_forced_and_grows_again():
    cluster = Cluster().form()
    cluster.put("part", "saved")
    lost, kept, stale = cluster.roles()
    assert kept.cli("cluster", "force", kept.folder).returncode == 16
    kept.kill()
    discarded = cluster.put("part", "later")
    assert kept.cli("cluster", "force", kept.folder).returncode == 2
    lost.kill()
    cluster.await_problem(f"force` on {stale.name}")
    refusal = kept.cli("cluster", "force", kept.folder)
    assert f"{stale.name} has a better log" in refusal.stderr
    succeed(kept.cli("cluster", "force", kept.folder, "--anyway"))
    kept.start()
    assert cluster.get("part") == "saved"
    assert cluster.cli("outcome", discarded).returncode == 13
    stale.kill()
    for machine in (lost, stale):
        machine.empty()
    cluster.grow(kept)
    kept.kill()
    assert cluster.get("part") == "saved"
