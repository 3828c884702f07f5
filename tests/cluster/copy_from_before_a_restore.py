"""A cluster began with a restore, and a folder from before that is served at a member's address."""

from pathlib import Path

from machines import Cluster
from witnesses import expect_to_give_way, start_anew

from harness import HANG_TIME, another_machine, cli, pass_for_snapshot, succeed, within

OLD = Path("old-folder")
REPORTED = "of this database has answered"


def served_alone_and_backed_up(machine):
    """Gives its URL."""
    machine.flags = ["--listen", machine.address]
    machine.start()
    url = succeed(cli("url", machine.folder, "--address", machine.address))
    patient = "--url", url, "--timeout", HANG_TIME / 2
    succeed(cli("put", "part", *patient, input="old"))
    succeed(cli("backup", "backup", *patient))
    machine.stop()
    machine.folder.rename(OLD)
    return url


def restored(cluster):
    another_machine()
    succeed(cli("restore", "backup", cluster.machines[0].folder))
    cluster.form().put("part", "confirmed")


def restored_from_a_single_server():
    cluster = Cluster()
    succeed(cli("init", cluster.machines[0].folder))
    old_url = served_alone_and_backed_up(cluster.machines[0])
    restored(cluster)
    return cluster, old_url


def serve_the_old_folder_at(machine):
    machine.kill()
    machine.empty()
    OLD.rename(machine.folder)
    pass_for_snapshot(machine.folder)
    machine.flags = ["--listen", machine.address]
    start_anew(machine)


def part_at(url):
    return succeed(cli("get", "part", "--url", url, "--timeout", HANG_TIME / 2))


def test_is_stopped_once_an_old_url_has_called_the_cluster_even_after_a_power_cut():
    cluster, old_url = restored_from_a_single_server()
    first, *others = cluster.machines
    assert part_at(old_url) == "confirmed"
    secret = old_url.split("@")[0].rpartition(":")[2].encode()
    within(HANG_TIME, lambda: all(secret in (one.folder / "member").read_bytes() for one in others))
    succeed(cluster.cli("backup", "later-backup"))
    assert not any(secret in file.read_bytes() for file in Path("later-backup").iterdir())
    for machine in cluster.machines:
        machine.kill()
    for machine in cluster.machines:
        machine.start()
    cluster.await_whole()

    serve_the_old_folder_at(first)
    expect_to_give_way(first, to=others[0])


def test_is_only_reported_by_a_cluster_that_has_had_nothing_but_the_backup():
    cluster, old_url = restored_from_a_single_server()
    first = cluster.machines[0]
    serve_the_old_folder_at(first)
    cluster.await_problem(REPORTED)
    cluster.switch_over()
    cluster.await_problem(REPORTED)
    assert part_at(old_url) == "old"


def test_is_passed_over_by_the_first_url_that_names_another_member_too():
    cluster, old_url = restored_from_a_single_server()
    first, second, _ = cluster.machines
    serve_the_old_folder_at(first)
    cluster.await_problem(REPORTED)
    url = old_url.replace(first.address, f"{first.address},{second.address}")
    assert part_at(url) == "confirmed"
    expect_to_give_way(first, to=second)


def test_of_a_dissolved_cluster_is_passed_over_by_that_clusters_url():
    cluster = Cluster().form()
    old_url, survivor = cluster.url, cluster.dissolve()
    served_alone_and_backed_up(survivor)
    for machine in cluster.others(survivor):
        machine.empty()
    restored(cluster)
    first, second, _ = cluster.machines
    serve_the_old_folder_at(first)
    cluster.await_problem(REPORTED)
    assert part_at(old_url) == "confirmed"
    expect_to_give_way(first, to=second)
