"""An office behind one slow router with a deep queue."""

import shutil

from harness import skip_without
from relay import shell

SENDER = """
import socket, threading
listener = socket.create_server(("10.9.0.1", 22001))
print()
while True:
    threading.Thread(target=listener.accept()[0].sendall, args=[bytes(60 << 20)]).start()
"""
DOWNLOAD = """
import socket
link = socket.create_connection(("10.9.0.1", 22001))
while link.recv(65536):
    pass
"""
HOST = """
open("/proc/sys/net/ipv4/ip_forward", "wb", buffering=0).write(b"1")
print()
time.sleep(300)
"""


def office_of(server, rate, queued_seconds, congestion):
    """Returns the launcher of programs that run there. The rate is in bytes a second."""
    skip_without(shutil.which("nsenter"), "nsenter")
    office, router = hosts = [server.python(HOST, launcher=("unshare", "--net")) for _ in "12"]
    skip_without(all(one.stdout.readline() == "\n" for one in hosts), "a router")
    at_office, at_router = (f"nsenter --net --target {one.pid}" for one in hosts)
    shell(
        f"ip link add name near type veth peer name in netns {router.pid}",
        "ip link set near master br0 gso_max_segs 1 up",
        f"ip route add 10.9.1.0/24 via 10.9.0.2 congctl {congestion}",
        f"{at_router} ip link add name out type veth peer name eth0 netns {office.pid}",
    )
    for at, link, host in (
        (at_router, "in", "0.2"),
        (at_router, "out", "1.1"),
        (at_office, "eth0", "1.2"),
    ):
        shell(f"{at} ip addr add 10.9.{host}/24 dev {link}", f"{at} ip link set {link} up")
    limit = rate * queued_seconds
    shell(
        f"{at_office} ip route add default via 10.9.1.1",
        f"{at_router} tc qdisc add dev out root tbf rate {rate}bps burst 3k limit {limit}",
    )
    return at_office.split()
