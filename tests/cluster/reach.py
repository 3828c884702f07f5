"""Faults of single links, of names and of etcd's folder, which the status must not hide."""

import contextlib
import os
import shutil
import socket
import struct
import threading
import time
from pathlib import Path

from machines import PORT, Cluster, shell

import harness
from harness import HANG_TIME, in_time, within

SLOW_LOOKUP = 2  # Seconds. A member gives up a dial after one.


def block(source, target, port):
    """The first can make no connection to that port of the second, and loses those that it has."""
    rule = f"ip saddr {source.host} tcp dport {port} drop"
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    shell(f"nft 'table ip faults {{ {chain}; }}'", target)


def expect_each_cut_to_show(port):
    cluster = Cluster(wired=True).form()
    for source in cluster.machines:
        for target in cluster.others(source):
            block(source, target, port)
            # Two who cannot hear each other at all may not be able to say more.
            signs = [f"{source.name} cannot reach {target.name} at {target.host}:{port}"]
            signs += ["does not answer"] if port == PORT + 1 else []
            status = cluster.await_status(
                lambda status, signs=signs: any(sign in str(status["problems"]) for sign in signs)
            )
            assert port == PORT or not status["can_lose_one"], status
            cluster.heal()
            cluster.await_whole()


def test_the_status_shows_each_cut_of_the_port_for_clients():
    expect_each_cut_to_show(PORT)


def test_the_status_shows_each_cut_of_the_port_for_members():
    expect_each_cut_to_show(PORT + 1)


def test_the_status_shows_each_cut_of_etcds_port_for_clients():
    expect_each_cut_to_show(PORT + 2)


def test_the_status_shows_each_cut_of_etcds_port_for_peers():
    expect_each_cut_to_show(PORT + 3)


def test_no_machine_may_be_lost_while_clients_reach_only_one():
    cluster = Cluster(wired=True).form()
    for target in cluster.roles()[1:]:
        for source in cluster.others(target):
            block(source, target, PORT)
    status = cluster.await_status(lambda it: str(it["problems"]).count("clients cannot reach") == 2)
    assert not status["can_lose_one"], status


def named_cluster(**files):
    """Its machines are db1 to db3. Each keyword is a file of /etc, with `_` for a dot."""
    harness.skip_without("PRIVATE_MOUNTS" in os.environ, "mounts of its own")
    cluster = Cluster(wired=True)
    for name, text in {"nsswitch_conf": "hosts: files dns\n", **files}.items():
        Path(name).write_text(text)
        harness.prepare_machine("mount", "--bind", name, "/etc/" + name.replace("_", "."))
    for number, machine in enumerate(cluster.machines, 1):
        machine.address = f"db{number}:{PORT}"
    return cluster


def use_numbers(cluster):
    """From now on, only the members need names."""
    for machine in cluster.machines:
        cluster.url = cluster.url.replace(machine.address, f"{machine.host}:{PORT}")


class NameServer:
    """Knows db1 to db3, and answers after `delay` seconds."""

    HOST = "192.0.2.100"

    def __init__(self):
        self.delay = 0
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((self.HOST, 53))
        harness.background(self._serve)

    def _serve(self):
        while True:
            query, asker = self._socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            record = b""
            if question.startswith(b"\3db") and question.endswith(b"\0\1\0\1"):
                record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 0, 4, 192, 0, 2, int(question[3:4]))
            head = query[:2] + struct.pack(">HHHI", 0x8580, 1, bool(record), 0)
            reply = head + question + record
            threading.Timer(self.delay, self._socket.sendto, (reply, asker)).start()


def test_members_link_again_while_lookups_are_slow():
    cluster = named_cluster(resolv_conf=f"nameserver {NameServer.HOST}\nsearch .\n")
    names = NameServer()
    cluster.form().put("part", "first")
    use_numbers(cluster)
    names.delay = SLOW_LOOKUP
    for machine in cluster.machines:
        machine.kill()
    for machine in cluster.machines:
        machine.start()
    assert cluster.get("part") == "first"
    standby = cluster.roles()[1]
    standby.kill()
    standby.start()
    cluster.await_whole()


def cluster_with_silent_addresses(count):
    """Also gives what puts those before the second member's own."""
    # All in one range, so that the resolver keeps their order.
    *silent, own = (f"192.0.2.{200 + number}" for number in range(count + 1))
    others = "192.0.2.1 db1\n192.0.2.3 db3\n"
    cluster = named_cluster(hosts=f"{others}{own} db2\n", host_conf="multi on\n")
    shell(f"ip addr add {own}/24 dev eth0", cluster.machines[1])
    use_numbers(cluster.form())
    hosts = others + "".join(f"{host} db2\n" for host in [*silent, own])
    return cluster, lambda: Path("hosts").write_text(hosts)


def test_a_member_is_found_behind_many_silent_addresses():
    cluster, put_them_first = cluster_with_silent_addresses(12)
    for machine in cluster.machines:
        machine.kill()
    put_them_first()
    for machine in cluster.machines:
        machine.start()
    cluster.await_whole()


def test_those_that_run_find_it_there_in_25_s():
    cluster, put_them_first = cluster_with_silent_addresses(8)
    put_them_first()
    time.sleep(4)  # For the others to look its name up again.
    cluster.machines[1].stop()
    cluster.machines[1].start()
    with in_time(25):
        cluster.await_whole()


def test_a_starved_member_finds_it_there_too():
    def starve():
        with caller.frozen():
            time.sleep(0.13)

    def is_found(status):
        missed = f"{caller.name} cannot reach {target.name}" in str(status["problems"])
        return status["primary"] and caller.name in status["in_sync"] and not missed

    cluster, put_them_first = cluster_with_silent_addresses(32)
    _, target, caller = cluster.machines
    put_them_first()
    harness.repeat(starve, pause=0.04)
    time.sleep(10)  # For calls to the name's earlier address to stop counting.
    cluster.await_status(is_found)


def test_a_names_second_address_is_tried_if_the_first_is_silent():
    hosts = "".join(f"192.0.2.20{n} db{n}\n192.0.2.{n} db{n}\n" for n in "123")
    prefer_first = "precedence ::ffff:192.0.2.200/125 100\nprecedence ::/0 10\n"
    cluster = named_cluster(hosts=hosts, host_conf="multi on\n", gai_conf=prefer_first)
    cluster.form().put("part", "saved")
    cluster.primary().kill()
    assert cluster.get("part") == "saved"


def test_a_names_first_address_is_preferred_to_a_nearer_stranger():
    hosts = "192.0.2.1 db1\n192.0.2.100 db1\n"
    prefer_first = "precedence ::ffff:192.0.2.1/128 100\nprecedence ::/0 10\n"
    cluster = named_cluster(hosts=hosts, host_conf="multi on\n", gai_conf=prefer_first)
    first = cluster.begin()
    with socket.create_server(("192.0.2.100", PORT + 1)) as stranger:
        stranger.setblocking(False)

        def is_left_alone():
            asked = harness.cli("cluster", "status", first.folder, "--timeout", 2)
            calls = 0
            with contextlib.suppress(BlockingIOError):
                while stranger.accept():
                    calls += 1
            return asked.returncode == 0 and calls == 0

        assert within(HANG_TIME, is_left_alone)


def test_a_private_bridge_that_every_name_lists_is_passed_over():
    hosts = "".join(f"198.51.100.1 db{n}\n192.0.2.{n} db{n}\n" for n in "123")
    prefer_first = "precedence ::ffff:198.51.100.1/128 100\nprecedence ::/0 10\n"
    cluster = named_cluster(hosts=hosts, host_conf="multi on\n", gai_conf=prefer_first)
    for machine in cluster.machines:
        shell("ip link add virbr0 up type bridge; ip addr add 198.51.100.1/24 dev virbr0", machine)
    cluster.form().put("part", "saved")
    cluster.primary().kill()
    assert cluster.get("part") == "saved"


def test_members_may_call_from_second_addresses_with_etcd_3_7():
    """This one stands in for it: it knows that setting only by its later name."""
    setting = "PEER_SKIP_CLIENT_SAN_VERIFICATION"
    Path("later").mkdir()
    Path("later/etcd").write_text(
        f"""#!/bin/sh
        [ "$1" = --version ] && echo 'etcd Version: 3.7.5' && exit
        export ETCD_EXPERIMENTAL_{setting}=${{ETCD_{setting}:-false}}
        unset ETCD_{setting}
        exec {shutil.which("etcd")} "$@"
        """
    )
    Path("later/etcd").chmod(0o755)
    cluster = Cluster(wired=True)
    for number, machine in enumerate(cluster.machines, 11):
        shell(f"ip addr add 192.0.2.{number}/24 dev eth0", machine)
        machine.address = f"192.0.2.{number}:{PORT}"
        machine.launcher += ["env", f"PATH={Path('later').resolve()}"]
    cluster.form().put("part", "saved")
    cluster.primary().kill()
    assert cluster.get("part") == "saved"


def test_names_may_have_only_ipv6_addresses():
    cluster = named_cluster(hosts="".join(f"2001:db8::{number} db{number}\n" for number in "123"))
    harness.prepare_machine("ip", "addr", "add", "2001:db8::100/64", "dev", "br0", "nodad")
    for number, machine in enumerate(cluster.machines, 1):
        shell(f"ip addr add 2001:db8::{number}/64 dev eth0 nodad", machine)
    cluster.form().put("part", "saved")
    cluster.primary().kill()
    assert cluster.get("part") == "saved"


def test_etcds_folders_are_made_again_if_they_are_removed():
    cluster = Cluster().form()
    cluster.put("part", "saved")
    links = [machine.folder / "etcd" for machine in cluster.machines]
    for home in [link.resolve() for link in links]:
        # A member may fill it again while it is being emptied.
        assert within(HANG_TIME, lambda it=home: shutil.rmtree(it, True) or not it.exists())
    assert within(HANG_TIME, lambda: all(link.exists() for link in links))
    cluster.await_whole()
    cluster.primary().kill()
    assert cluster.get("part") == "saved"


def test_so_is_the_folder_that_held_them():
    cluster = Cluster()
    parent = Path(os.environ["RUNTIME_DIRECTORY"], "user")
    parent.mkdir()
    os.environ["RUNTIME_DIRECTORY"] = str(parent)
    cluster.form().put("part", "saved")
    parent.rename(gone := parent.with_name("gone"))
    shutil.rmtree(gone)
    links = [machine.folder / "etcd" for machine in cluster.machines]
    assert within(HANG_TIME, lambda: all(link.exists() for link in links))
    cluster.await_whole()


def test_etcd_moves_if_only_root_could_make_that_again():
    harness.skip_without(os.geteuid() == 0, "more rights than its servers")
    cluster = Cluster()
    (parent := Path(os.environ["RUNTIME_DIRECTORY"], "user/1000")).mkdir(parents=True)
    os.environ["RUNTIME_DIRECTORY"] = str(parent)
    for machine in cluster.machines:
        machine.launcher = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"]
    cluster.form().put("part", "saved")
    parent.parent.chmod(0o555)
    shutil.rmtree(parent.rename(parent.with_name("gone")))
    links = [machine.folder / "etcd" for machine in cluster.machines]
    with in_time(33):
        assert within(HANG_TIME, lambda: all(link.exists() for link in links))
        cluster.await_whole()
    assert cluster.get("part") == "saved"
    for machine in cluster.machines:
        machine.stop()  # So that they leave nothing in /dev/shm.


def test_etcds_log_is_kept_short():
    cluster = Cluster()
    log = cluster.begin().folder / "etcd/etcd.log"
    cluster.put("part", "saved")
    with log.open("a") as file:
        file.write("a complaint\n" * 100_000)

    def is_short():
        with contextlib.suppress(FileNotFoundError):
            return log.stat().st_size < 1 << 20

    assert within(HANG_TIME, is_short)
