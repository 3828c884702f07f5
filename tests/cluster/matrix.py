"""One fault at a time. If the status still says that a machine may be lost, each is lost in turn.

reach.py shows that it never says so while a port for members or for etcd takes no calls.
"""

import contextlib
import itertools
import os
import signal
from pathlib import Path

from machines import PORT, Cluster, shell
from reach import NameServer, named_cluster, use_numbers

from harness import HANG_TIME, Fault, in_time, within

CLIENTS = "192.0.2.100"
VALUES = map(str, itertools.count())


def expect_service(cluster):
    cluster.put("part", value := next(VALUES))
    assert cluster.get("part") == value


def lose_each(cluster):
    """For a fault that the cluster should bear. A lost machine says nothing, not even no."""
    for machine in cluster.machines:
        cluster.put("kept", value := next(VALUES))
        cluster.await_whole()
        shell(f"ip link set {machine.name} nomaster")
        machine.kill()
        assert cluster.get("kept") == value
        expect_service(cluster)
        shell(f"ip link set {machine.name} master br0")
        machine.start()
    cluster.await_whole()


def await_warning(cluster, *signs):
    """For a fault that leaves no machine to spare. The status must say so, and why."""
    cluster.await_status(
        lambda it: (
            it.get("can_lose_one") is False and any(sign in str(it["problems"]) for sign in signs)
        )
    )
    expect_service(cluster)


def links(cluster):
    return itertools.permutations(cluster.machines, 2)


def bear_cut_port_for_clients(caller, target):
    """Both are places in the cluster's roles. The calls are lost, and then the answers."""
    cluster = Cluster(wired=True).form()
    for sender, receiver, port in ((caller, target, "dport"), (target, caller, "sport")):
        roles = cluster.roles()
        roles[receiver].drop(f"ip saddr {roles[sender].host} tcp {port} {PORT}")
        cluster.await_problem(f"{roles[caller].name} cannot reach {roles[target].name}")
        lose_each(cluster)
        cluster.heal()


def test_the_primary_misses_a_standbys_port_for_clients():
    bear_cut_port_for_clients(0, 1)


def test_a_standby_misses_the_primarys_port_for_clients():
    bear_cut_port_for_clients(1, 0)


def test_a_standby_misses_the_others_port_for_clients():
    bear_cut_port_for_clients(1, 2)


def expect_lost_answers_to_show(port):
    cluster = Cluster(wired=True).form()
    for caller, target in links(cluster):
        caller.drop(f"ip saddr {target.host} tcp sport {port}")
        signs = [f"{caller.name} cannot reach {target.name} at {target.host}:{port}"]
        await_warning(cluster, *signs, *(["does not answer"] if port == PORT + 1 else []))
        cluster.heal()
        cluster.await_whole()


def test_answers_from_the_port_for_members_are_lost():
    expect_lost_answers_to_show(PORT + 1)


def test_answers_from_etcds_port_for_clients_are_lost():
    expect_lost_answers_to_show(PORT + 2)


def test_answers_from_etcds_port_for_peers_are_lost():
    expect_lost_answers_to_show(PORT + 3)


def test_a_link_loses_large_packets():
    cluster = Cluster(wired=True).form()
    for sender, receiver in links(cluster):
        receiver.drop(f"ip saddr {sender.host} meta length > 1400")
        with in_time(15):
            cluster.await_status(lambda status: status.get("can_lose_one") is False)
        await_warning(cluster, f"{receiver.name} cannot reach {sender.name}")
        cluster.heal()
        cluster.await_whole()


def hide_from_clients(cluster, machine):
    cluster.console = machine
    machine.drop(f"ip saddr {CLIENTS}")


def test_clients_miss_the_primary():
    cluster = Cluster(wired=True).form()
    hide_from_clients(cluster, cluster.primary())
    with in_time(25):
        expect_service(cluster)
    lose_each(cluster)


def test_clients_miss_the_next_primary():
    cluster = Cluster(wired=True).form()
    hide_from_clients(cluster, cluster.roles()[2])
    lose_each(cluster)


def test_each_lookup_takes_5_s():
    """The name server is silent, and lookups take that long to fall back on /etc/hosts."""
    hosts = "".join(f"192.0.2.{n} db{n}\n" for n in "123")
    resolver = f"nameserver {NameServer.HOST}\nsearch .\noptions attempts:1\n"
    cluster = named_cluster(hosts=hosts, resolv_conf=resolver)
    NameServer().delay = HANG_TIME
    use_numbers(cluster.form())
    Path("nsswitch_conf").write_text("hosts: dns files\n")
    lose_each(cluster)


def expect_bad_disk_to_show(kind, part):
    """Nobody commits until it has."""
    cluster = Cluster(wired=True)
    faults = {}
    for machine in cluster.machines:
        Path(machine.name).mkdir()
        with contextlib.chdir(machine.name):  # For a switch of its own.
            faults[machine] = Fault(kind, f"{machine.folder}/{part}")
        machine.launcher += faults[machine].launcher
    cluster.form()
    for place in (1, 0):
        expect_service(cluster)
        machine = cluster.roles()[place]
        faults[machine].begin()
        await_warning(cluster, "its disk is frozen")
        faults[machine].end()
        cluster.await_whole()


def test_a_disk_for_the_log_takes_no_writes():
    expect_bad_disk_to_show("pause", "log")


def test_a_disk_for_pages_takes_no_writes():
    expect_bad_disk_to_show("pause", "pages")


def test_a_disk_for_state_takes_no_writes():
    expect_bad_disk_to_show("pause", "state")


def test_a_disk_for_pages_gives_no_reads():
    expect_bad_disk_to_show("stall", "pages")


def test_an_etcd_hangs():
    cluster = Cluster(wired=True).form()
    for machine in cluster.machines:
        os.kill(voter := machine.await_etcd(), signal.SIGSTOP)
        await_warning(cluster, f"{machine.name}'s etcd: it does not answer")
        os.kill(voter, signal.SIGCONT)
        cluster.await_whole()


def test_etcd_raises_an_alarm():
    cluster = Cluster(wired=True).form()
    founding = cluster.await_whole()["founding"]
    alarm = {"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"}
    first = cluster.machines[0]
    assert within(HANG_TIME, lambda: "alarms" in first.ask_etcd("maintenance/alarm", alarm))
    cluster.await_status(lambda status: status.get("founding", 0) > founding)
    lose_each(cluster)
