"""How soon a cluster settles while its threads stall, or a link or disk has failed."""

import contextlib
import os
import time

from machines import PORT, Cluster, Machine, shell

import strake
from crowd import Crowd
from harness import (
    BIN,
    HANG_TIME,
    Fault,
    Stopwatch,
    background,
    make_objects,
    require,
    small_disk,
    within,
)


def test_stalls_of_half_a_second_depose_few_primaries():
    cluster = Cluster().form()
    for machine in cluster.machines:
        machine.kill()
    for machine in cluster.machines:
        machine.launcher = "env", f"LD_PRELOAD={BIN}/libstrake_shake.so"
        machine.start()
    first = cluster.await_status(lambda status: status["primary"])["term"]
    time.sleep(30)
    takeovers = cluster.await_status(lambda status: status["primary"])["term"] - first
    print(takeovers, "takeovers")
    assert takeovers < 3, f"{takeovers} takeovers in 30 s"


def await_leader_of_etcd(cluster):
    def is_elected():
        leaders[:] = filter(Machine.leads_etcd, cluster.machines)
        return len(leaders) == 1

    leaders = []
    require(within(HANG_TIME, is_elected), "etcd to have a leader")
    return leaders[0]


def await_saves(editor):
    before = editor.done
    assert within(HANG_TIME, lambda: editor.done > before + 1), "saves have stopped"


def test_saves_hardly_pause_if_the_primary_is_cut_from_the_leader_of_etcd():
    os.chdir(small_disk("2g"))  # A busy disk would pause them too.
    cluster = Cluster(wired=True).form()
    [part] = make_objects(cluster.connect())
    editor = Crowd(cluster, 1, 50, lambda tx: tx.write(part, b"edited"))
    waits = []
    while sum(wait < 2 for wait in waits) < 5:
        editor.longest_wait = 0
        leader = await_leader_of_etcd(cluster)
        primary = cluster.others(leader)[0]
        cluster.switch_over("--to", primary.name)
        cluster.await_whole()
        primary.deaf_to(leader)
        leader.deaf_to(primary)
        time.sleep(6)
        await_saves(editor)
        cluster.heal()
        cluster.await_whole()
        waits.append(editor.longest_wait)
        # A member that stalls lengthens one pause, but a wait for etcd lengthens them all.
        assert sum(wait >= 2 for wait in waits) < 4, f"saves stopped for {waits} s"
    print("pauses:", *(f"{wait:.1f}" for wait in waits))


def test_two_serve_if_the_etcd_beside_the_longest_log_is_blocked():
    def commit():
        with contextlib.suppress(strake.Error):
            tx.commit()

    cluster = Cluster(wired=True).form()
    cluster.put("part", "saved")
    cluster.await_same_commit()
    blocked, second, third = cluster.roles()
    tx = cluster.connect().begin()
    tx.write(tx.lookup("part"), b"in one log")
    with second.frozen(), third.frozen():
        background(commit)
        Stopwatch().wait_for(2)
        for machine in cluster.machines:
            machine.kill()
    rule = f"priority 0; tcp dport {PORT + 2}-{PORT + 3} drop"
    chains = "".join(
        f"chain {way} {{ type filter hook {way} {rule}; }};" for way in ("input", "output")
    )
    shell(f"nft 'table ip faults {{ {chains} }}'", blocked)
    for machine in cluster.machines:
        machine.start()
    assert cluster.cli("get", "part", timeout=40).returncode == 0, cluster.status()["problems"]


def test_an_idle_standbys_hung_log_shows_in_15_s():
    def shows_in_time():
        """It takes 12 s, which a stall can only lengthen, so one short wait shows the bound."""
        if cluster.primary() is standby:
            cluster.switch_over()
        cluster.await_whole()
        time.sleep(4)
        disk.begin()
        watch = Stopwatch()
        status = cluster.await_problem("its disk is frozen")
        waits.append(watch.seconds)
        assert not status["can_lose_one"]
        assert waits[-1] < 30, waits
        disk.end()
        cluster.await_whole()
        return waits[-1] < 15

    cluster, waits = Cluster(), []
    standby = cluster.machines[1]
    disk = Fault("stall", f"{standby.folder}/log")
    standby.launcher = disk.launcher
    cluster.form()
    assert any(shows_in_time() for _ in range(3)), waits
    print("waits:", *(f"{wait:.1f}" for wait in waits))
