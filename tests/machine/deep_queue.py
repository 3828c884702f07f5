"""A long read does not fill a slow router's queue, where one lost packet would end its session."""

import json
import shutil
import socket
import subprocess

from leases import unless_the_machine_stalls

from harness import HANG_TIME, ending, make_objects, require, skip_without, within
from relay import server_on_a_bridge, shell

SECOND = 16_000  # The bytes that the router passes in one.
SO_BUF_LOCK = 72
ROUTER = """
open("/proc/sys/net/ipv4/ip_forward", "wb", buffering=0).write(b"1")
print()
input()
"""
READER = """
print()
input()
strake.connect(url).begin_view().read(int(sys.argv[1]))
"""


def can_limit_a_socket():
    with socket.socket() as probe:
        try:
            probe.setsockopt(socket.SOL_SOCKET, SO_BUF_LOCK, 0)
            probe.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        except OSError:
            return False
    return True


@unless_the_machine_stalls()
def test_at3_stays_short():
    def has_stayed_short():
        nonlocal last_long
        shown = subprocess.check_output(f"{at_router} tc -s -j qdisc show dev out".split())
        [queue] = json.loads(shown)
        if queue["backlog"] > 3 * SECOND:
            last_long = queue["bytes"]
        return queue["bytes"] - last_long > 10 * SECOND

    skip_without(shutil.which("nsenter"), "nsenter")
    skip_without(can_limit_a_socket(), "Linux 5.15")
    server, last_long = server_on_a_bridge(), 0
    [part] = make_objects(server.connect(), 1, bytes(60 * SECOND))
    reader = server.python(READER, part, launcher=("unshare", "--net"))
    router = server.python(ROUTER, launcher=("unshare", "--net"))
    require(reader.stdout.readline() == "\n", "a reader to start")
    skip_without(router.stdout.readline() == "\n", "a router")
    at_reader, at_router = (f"nsenter --net --target {one.pid}" for one in (reader, router))
    shell(
        f"ip link add name near type veth peer name in netns {router.pid}",
        "ip link set near master br0 gso_max_segs 1 up",
        "ip route add 10.9.1.0/24 via 10.9.0.2 congctl reno",  # Every Linux has it.
        f"{at_router} ip link add name out type veth peer name eth0 netns {reader.pid}",
    )
    for at, link, host in (
        (at_router, "in", "0.2"),
        (at_router, "out", "1.1"),
        (at_reader, "eth0", "1.2"),
    ):
        shell(f"{at} ip addr add 10.9.{host}/24 dev {link}", f"{at} ip link set {link} up")
    shell(
        f"{at_reader} ip route add default via 10.9.1.1",
        f"{at_router} tc qdisc add dev out root tbf rate {SECOND}bps burst 3k limit 2m",
    )
    print(file=reader.stdin, flush=True)
    assert within(HANG_TIME, lambda: reader.poll() is not None or has_stayed_short())
    assert reader.poll() is None, "the queue was long throughout"
    shell(f"{at_router} tc qdisc change dev out root tbf rate 1gbit burst 1m limit 10m")
    code, output = ending(reader, HANG_TIME)
    assert code == 0, output
